package cutline.lab.sandbox;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** A shell script with which an agent starts its member. Each run notes its process id, so that the sandbox can end it. */
record StartScript(Path dataFolder) {
    void write(List<String> command, Path log) {
        String words = command.stream().map(StartScript::quote).collect(Collectors.joining(" "));
        Folders.write(
                file(),
                "echo $$ >>%s\nexec %s </dev/null >>%s 2>&1\n"
                        .formatted(quote(runs().toString()), words, quote(log.toString())));
    }

    String command() {
        return "exec sh " + quote(file().toString());
    }

    /** The data folder on its command line tells a run from a later process with its id. */
    List<ProcessHandle> running() {
        if (!Files.exists(runs())) {
            return List.of();
        }
        return Folders.read(runs())
                .lines()
                .flatMap(line -> ProcessHandle.of(Long.parseLong(line)).stream())
                .filter(process -> process.info().commandLine().orElse("").contains(dataFolder.toString()))
                .toList();
    }

    private Path file() {
        return Path.of(dataFolder + ".sh");
    }

    private Path runs() {
        return Path.of(dataFolder + ".runs");
    }

    private static String quote(String word) {
        return "'" + word.replace("'", "'\\''") + "'";
    }
}
