package cutline.cli;

import com.github.luben.zstd.Zstd;
import cutline.store.Stores;
import java.util.Set;

/** Gets the slow-starting libraries ready on other threads, while a command reads its arguments and connects. */
final class HeadStart {
    private static final Set<String> STORE_READERS = Set.of(
            "status", "list", "get", "history", "changes", "diff", "find", "export", "verify", "restore", "doctor",
            "copy", "drill", "open");

    private HeadStart() {}

    static void begin(String[] args) {
        if (args.length > 0 && STORE_READERS.contains(args[0])) {
            // If either fails here, it fails again where the command needs it, and is reported there.
            Thread.Builder threads = Thread.ofPlatform().daemon().uncaughtExceptionHandler((_, _) -> {});
            threads.start(Stores::prepare);
            threads.start(HeadStart::prepareCompression);
        }
    }

    static void prepareCompression() {
        Zstd.decompress(Zstd.compress(new byte[1]), 1);
    }
}
