package cutline.checker.act;

import static java.util.Objects.requireNonNull;

import cutline.checker.record.Command;
import cutline.checker.record.Names;
import cutline.checker.record.ShardProofs;
import cutline.checker.record.Times;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Runs {@code drill} on every shard at one pictured time, while the clients go on writing. */
public record ShardDrills(Restores restores) {
    public void proveEveryShard() {
        Path folder = Folders.createTemporary(Checkout.root().resolve("target/check"), "drill-");
        restores.history()
                .add(restores.terminal()
                        .until(
                                "a time at which every shard gets a verdict",
                                () -> tryNow(folder.resolve("dir")),
                                Optional::isPresent)
                        .orElseThrow());
        Folders.delete(folder);
    }

    /** Empty if a fault has put that time into a hole. */
    private Optional<ShardProofs> tryNow(Path dir) {
        Terminal terminal = restores.terminal();
        Snapshot judged = requireNonNull(restores.camera().now().judged()).only(name -> !Names.isStaging(name));
        terminal.awaitRestorable(judged.time());
        List<Command> drills = Await.value(
                        "the shards", () -> Optional.of(restores.database().shards()))
                .stream()
                .map(shard -> drill(shard, judged, dir))
                .toList();
        return drills.stream().anyMatch(drill -> drill.status() == Command.REFUSED)
                ? Optional.empty()
                : Optional.of(new ShardProofs(
                        judged.documents(), judged.bytes(), drills, Files.exists(dir), terminal.insist("status")));
    }

    /** A fault may keep it from a verdict, or from recording one. */
    private Command drill(String shard, Snapshot judged, Path dir) {
        Terminal terminal = restores.terminal();
        String[] typed = terminal.withStore(
                "--from",
                "drill",
                "--shard",
                shard,
                "--time",
                Times.spell(judged.time()),
                "--dir",
                dir.toString(),
                "--mongod",
                restores.database().mongodProgram());
        return terminal.until(
                "a verdict on " + shard,
                () -> terminal.run(typed),
                answer -> answer.succeeded() || answer.status() == Command.REFUSED || foundADifference(answer));
    }

    /** Only a drill that came to its end has counted documents. */
    private static boolean foundADifference(Command drill) {
        return drill.json().isNumber("documents")
                && drill.json().getNumber("documents").longValue() > 0
                && !drill.json().getBoolean("equal").getValue();
    }
}
