package cutline.cli;

import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.SystemClock;
import cutline.base.Units;
import cutline.cli.input.Times;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.cli.output.ProgressLine;
import cutline.drill.Drill;
import cutline.drill.DrillResult;
import cutline.drill.DrillTarget;
import cutline.local.MongodProgram;
import cutline.local.ScratchFolder;
import cutline.past.Name;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "drill",
        description = "Prove a backup: restore one shard on this machine, check it against the store, and clean up.",
        footer = {
            "%nWith --cluster, the result is recorded there for 'cutline status' and the metrics.",
            "%nExamples:",
            "  cutline drill --from s3://backups/prod --dir /scratch/drill --mongod /usr/bin/mongod",
            "  cutline drill --shard shard1 --time latest --dir /scratch/drill --mongod mongod --json"
        })
final class DrillCommand implements Callable<Integer> {
    @Option(
            names = "--shard",
            paramLabel = "NAME",
            description = "Default: the one proved longest ago, or without --cluster any one.")
    @Nullable
    String shard;

    @Option(names = "--time", paramLabel = "T", description = "Default: a random restorable time.")
    @Nullable
    ClusterTime time;

    @Mixin
    PrivateServerOptions server;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public Integer call() {
        StoreAddress address = store.address();
        MongodProgram program = MongodProgram.at(server.mongod);
        DrillResult result;
        Optional<DrillRecords> records;
        try (ScratchFolder folder = ScratchFolder.claim(server.dir);
                ObjectStore opened = store.open(address)) {
            Archive archive = new Archive(opened);
            records = DrillRecords.of(store.cluster(), address, archive, output);
            Map<String, Instant> provedAt = records.map(DrillRecords::provedAt).orElse(Map.of());
            DrillTarget target = target(archive, provedAt);
            output.note(
                    "Restoring " + target.shard() + " as of " + target.time().describe() + " in " + server.dir + ".");
            Clock clock = new SystemClock();
            try (ProgressLine progress = output.progress()) {
                result = new Drill(folder, program, clock, progress::update).run(address, opened, target);
            }
        }
        boolean recorded = records.isPresent() && records.get().add(result);
        output.result(json(result, recorded), text(result, recorded));
        return result.isEqual() && recorded == records.isPresent() ? ExitStatus.DONE : ExitStatus.FAILED;
    }

    private DrillTarget target(Archive archive, Map<String, Instant> provedAt) {
        String named = shard == null ? null : shard.strip();
        try {
            return DrillTarget.choose(
                    archive.store(), named, time == null ? null : TypedTime.settle(archive, time, output), provedAt);
        } catch (Damaged | MissingObject damage) {
            output.note("The store is damaged: " + damage.getMessage());
            return DrillTarget.despiteDamage(archive, named, Times.LATEST.equals(time) ? null : time, provedAt)
                    .orElseThrow(() -> damage);
        }
    }

    private static BsonDocument json(DrillResult result, boolean recorded) {
        return Json.object(
                "shard", result.shard(),
                "time", result.time(),
                "bytes", result.bytes(),
                "seconds", result.took().toMillis() / 1000.0,
                "equal", result.isEqual(),
                "restoreSeconds", result.restoring().toMillis() / 1000.0,
                "collections", result.collections(),
                "views", result.views(),
                "documents", result.documents(),
                "loaded", loadedNames(result),
                "deferredIndexes",
                        result.deferred().stream()
                                .map(each -> Json.object(
                                        "collection",
                                        each.collection().toString(),
                                        "index",
                                        each.index(),
                                        "built",
                                        each.built()))
                                .toList(),
                "problems", result.problems(),
                "recorded", recorded);
    }

    private static String text(DrillResult result, boolean recorded) {
        String subject = result.shard() + " at " + result.time().describe();
        List<String> lines = new ArrayList<>();
        if (result.isEqual()) {
            lines.add("Proved: %s is equal to the store, with %s, %s and %s."
                    .formatted(
                            subject,
                            Units.count(result.collections(), "collection"),
                            Units.count(result.documents(), "document"),
                            Units.bytes(result.bytes())));
            lines.add("The restore took %s, and the checks %s."
                    .formatted(
                            Units.span(result.restoring()),
                            Units.span(result.took().minus(result.restoring()))));
        } else {
            lines.add("FAILED: " + subject + " is not proved.");
            result.problems().forEach(problem -> lines.add("  " + problem));
        }
        if (!result.loaded().isEmpty()) {
            lines.add(
                    "Loaded and not written as files, as in a real restore: " + Units.some(loadedNames(result)) + ".");
        }
        result.deferred()
                .forEach(each -> lines.add("A restore had deferred the index %s of %s, and the server %s."
                        .formatted(
                                each.index(),
                                each.collection(),
                                each.built() ? "has built it here" : "refuses to build it for these documents")));
        if (recorded) {
            lines.add("Recorded in the cluster; see 'cutline status'.");
        }
        return String.join("\n", lines);
    }

    private static List<String> loadedNames(DrillResult result) {
        return result.loaded().stream().map(Name::visible).map(Name::toString).toList();
    }
}
