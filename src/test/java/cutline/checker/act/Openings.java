package cutline.checker.act;

import static java.util.Objects.requireNonNull;

import cutline.checker.record.Names;
import cutline.checker.record.Served;
import cutline.checker.record.Times;
import cutline.kit.Opened;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Runs {@code open} on everything at one pictured time, while the clients go on writing, and reads it all back. */
public record Openings(Restores restores) {
    public void openEverything() {
        Path folder = Folders.createTemporary(Checkout.root().resolve("target/check"), "open-");
        restores.history()
                .add(restores.terminal()
                        .until("a time that can be opened", () -> tryNow(folder.resolve("dir")), Optional::isPresent)
                        .orElseThrow());
        Folders.delete(folder);
    }

    /** Empty if a fault has put that time into a hole, or has kept the command from the store. */
    private Optional<Served> tryNow(Path dir) {
        Terminal terminal = restores.terminal();
        Snapshot judged = requireNonNull(restores.camera().now().judged()).only(name -> !Names.isStaging(name));
        terminal.awaitRestorable(judged.time());
        Cli.Running command = terminal.start(terminal.withStore(
                "--from",
                "open",
                "--time",
                Times.spell(judged.time()),
                "--only",
                "*",
                "--dir",
                dir.toString(),
                "--mongod",
                restores.database().mongodProgram()));
        Optional<Opened> started = Opened.unlessEnded(command);
        if (started.isEmpty()) {
            restores.history().note(command.await().toString());
            return Optional.empty();
        }
        List<String> differences;
        try (Opened opened = started.get()) {
            differences = judged.differencesTo(new Judge(opened.client()).documentsOf(judged));
        }
        return Optional.of(new Served(command.await().toString(), differences, Files.exists(dir)));
    }
}
