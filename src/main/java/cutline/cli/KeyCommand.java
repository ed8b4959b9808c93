package cutline.cli;

import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.store.KeyFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cutline key}. */
@Command(
        name = "key",
        description = "Make or rotate the key that encrypts a store.",
        subcommands = {KeyCommand.Create.class, KeyCommand.Rotate.class})
final class KeyCommand {
    abstract static class OnKeyFile implements Runnable {
        @Mixin
        Output output;

        @Parameters(arity = "0..1", paramLabel = "FILE", description = "The key file (default: CUTLINE_KEY_FILE).")
        @Nullable
        Path path;

        KeyFile file() {
            return path != null
                    ? new KeyFile(path)
                    : KeyFile.fromEnvironment()
                            .orElseThrow(() -> new WrongUsage("name the key file, or set " + KeyFile.VARIABLE + "."));
        }

        void report(int id, String what, String next) {
            output.result(
                    Json.object("file", file().toString(), "key", Integer.toUnsignedLong(id)),
                    "Key " + Integer.toUnsignedString(id) + " in " + file() + " " + what + ".\n" + next);
        }
    }

    @Command(
            name = "create",
            description =
                    "Make a key file. Do it before 'init': a store is encrypted from its first write or not at all.",
            footer = {"%nExample:", "  export CUTLINE_KEY_FILE=/etc/cutline/key.json", "  cutline key create"})
    static final class Create extends OnKeyFile {
        @Override
        public void run() {
            report(
                    file().create(),
                    "is ready",
                    "Copy the file to every agent's host and set " + KeyFile.VARIABLE + " for agents and commands.\n"
                            + "Keep a copy away from the cluster: no backup can be read without it.");
        }
    }

    @Command(
            name = "rotate",
            description = "Encrypt from now on with a new key. The old keys stay in the file, to read what they wrote.",
            footer = {
                "%nWith several hosts, copy the file to all of them after each step:",
                "  cutline key rotate --prepare",
                "  cutline key rotate"
            })
    static final class Rotate extends OnKeyFile {
        @Option(
                names = "--prepare",
                description = "Only add the new key, so that all hosts have it before any uses it.")
        boolean prepare;

        @Override
        public void run() {
            if (prepare) {
                report(file().prepare(), "is prepared", "Copy the file to every host, then run 'cutline key rotate'.");
            } else {
                report(file().rotate(), "encrypts from now on", "Copy the file to every host, and to your safe copy.");
            }
        }
    }
}
