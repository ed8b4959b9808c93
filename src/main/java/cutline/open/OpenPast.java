package cutline.open;

import cutline.base.Clock;
import cutline.base.Parallel;
import cutline.local.PrivateServer;
import cutline.local.Twins;
import cutline.past.ErasedDocuments;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A server that clients can query, for as long as its folder is open. */
public final class OpenPast {
    private static final Duration LOOK_AT_SERVER = Duration.ofSeconds(1);
    private static final Duration LOOK_AT_STORE = Duration.ofSeconds(10);

    private final String uri;
    private final List<String> names;
    private final List<String> remarks;
    private final List<Twins> twins;
    private final PrivateServer server;
    private final Revocations revocations;
    private boolean isStoreAway;

    OpenPast(
            String uri,
            List<String> names,
            List<String> remarks,
            List<Twins> twins,
            PrivateServer server,
            Revocations revocations) {
        this.uri = uri;
        this.names = names;
        this.remarks = remarks;
        this.twins = twins;
        this.server = server;
        this.revocations = revocations;
    }

    /** With the login. */
    public String uri() {
        return uri;
    }

    public List<String> names() {
        return names;
    }

    /** What its users must be told, in sentences. */
    public List<String> remarks() {
        return remarks;
    }

    public List<Twins> twins() {
        return twins;
    }

    /**
     * Deletes from the server what is erased meanwhile, and ends the cursors that may hold it. It throws if the server dies, or the time is withdrawn.
     *
     * @param span null for ever
     */
    public void serve(@Nullable Duration span, Clock clock, Consumer<String> say) {
        Duration began = clock.uptime();
        Duration looked = began;
        // On a thread of its own, as a store that hangs must not keep the server up past its time.
        Future<?> looking = null;
        while (span == null || clock.since(began).compareTo(span) < 0) {
            clock.sleep(LOOK_AT_SERVER);
            server.requireAlive();
            if (looking == null && clock.since(looked).compareTo(LOOK_AT_STORE) >= 0) {
                looking = CompletableFuture.runAsync(() -> heedStore(say), Thread::startVirtualThread);
            } else if (looking != null && looking.isDone()) {
                Parallel.await(looking);
                looking = null;
                looked = clock.uptime();
            }
        }
    }

    private void heedStore(Consumer<String> say) {
        try {
            revocations.requireNotWithdrawn();
            long deleted = revocations.deleteNewlyErased(server.hosts(), twins);
            if (deleted > 0) {
                server.endReadersQueries();
                say.accept(ErasedDocuments.leftOut(deleted));
            }
            isStoreAway = false;
        } catch (StoreUnavailable e) {
            if (!isStoreAway) {
                say.accept("Still serving, but new erasures and withdrawals cannot be read: " + e.getMessage());
            }
            isStoreAway = true;
        }
    }
}
