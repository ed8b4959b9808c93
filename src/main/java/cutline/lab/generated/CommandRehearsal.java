package cutline.lab.generated;

import cutline.control.Settings;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs the commands that only read, on a small generated store. The JVM caches a lambda only if it has run, so how far
 * a command gets here decides how cheaply it starts, and nothing else.
 */
public final class CommandRehearsal {
    private static final StoreShape SHAPE = StoreShape.parse("500-2");

    private CommandRehearsal() {}

    /** Fills {@code store}, which is at {@code address}, and gives each command's arguments to {@code program}. */
    public static void run(StoreAddress address, ObjectStore store, Consumer<String[]> program) throws IOException {
        GeneratedStore generated = new GeneratedStore(SHAPE);
        generated.writeTo(store);
        String name = GeneratedStore.COLLECTION.db() + "." + GeneratedStore.COLLECTION.name();
        Instant end = generated.end().instant().minusSeconds(1);
        Instant time = end.minus(Duration.ofMinutes(30));
        String span = " --since " + time + " --until " + end;
        try (StandInServer server = new StandInServer(new Settings(address, null, Duration.ofDays(7), true, null))) {
            for (String command : List.of(
                    "status",
                    "status --json",
                    "list",
                    "get " + name + " --id 1 --time " + time,
                    "changes" + span,
                    "diff " + name + span,
                    "undo --dry-run " + name + span,
                    "restore --dry-run --time " + time)) {
                program.accept((command + " --cluster " + server.uri()).split(" ", -1));
            }
        }
    }
}
