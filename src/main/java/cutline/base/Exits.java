package cutline.base;

import java.util.concurrent.CompletableFuture;

/**
 * In place of {@link Process#onExit}. Once a process has ended, that looks it up by its id, and so waits for whichever process or
 * thread has been given the id since.
 */
public final class Exits {
    private Exits() {}

    public static CompletableFuture<Process> of(Process process) {
        CompletableFuture<Process> ended = new CompletableFuture<>();
        Thread.ofPlatform().daemon().start(() -> {
            try {
                process.waitFor();
                ended.complete(process);
            } catch (InterruptedException e) {
                ended.completeExceptionally(e);
            }
        });
        return ended;
    }
}
