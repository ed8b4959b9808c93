package cutline.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Mixed into a command that restores on this machine, into a {@code mongod} of its own. */
final class PrivateServerOptions {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            required = true,
            description = "An empty or new folder, on a disk with room for what is restored.")
    Path dir;

    @Option(
            names = "--mongod",
            paramLabel = "PATH",
            required = true,
            description = "The mongod program, best of the version that the cluster runs.")
    String mongod;
}
