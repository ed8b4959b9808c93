package cutline.tools.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.Document;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;

/** Cutline at its defaults, through the real command, so every time includes starting a JVM. */
public final class CutlineContender implements Contender {
    static final String NAME = "cutline";
    private static final Set<Step> BACKUPS_AT_REST = Set.of(Step.BACKUP, Step.BACKUP_AGAIN);
    private static final int ONE_DAMAGED_IN = 100;
    private static final int ONE_BADLY_DAMAGED_IN = 10;
    private static final int STEADY_WRITES_PER_SECOND = 500;
    private static final int STEADY_THREADS = 16;
    private static final Duration WARM_UP = Duration.ofSeconds(5);
    private static final Duration QUIET_SAMPLE = Duration.ofSeconds(15);

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public void run(BenchJob job, Path folder, Scoreboard scoreboard) {
        try (Sandbox sandbox = Sandbox.start(job.cluster(), folder)) {
            Trial trial = new Trial(NAME, job, sandbox.cluster(), scoreboard);
            // After the seeding, or the first backup would pay for logging and compacting all of that.
            sandbox.init();
            trial.account(sandbox.agents(), List.of(sandbox.store().process()));
            Cli cli = sandbox.cli().limitedTo(Trial.NO_HURRY);

            Document backup = backUp(trial, cli, Step.BACKUP);
            if (backup.isEmpty()) {
                return;
            }
            scoreboard.remark("cutline stored %,d bytes for %,d read."
                    .formatted(
                            backup.get("bytesStored", Number.class).longValue(),
                            backup.get("bytesRead", Number.class).longValue()));
            backUp(trial, cli, Step.BACKUP_AGAIN);
            if (BACKUPS_AT_REST.containsAll(job.steps())) {
                return;
            }
            Snapshot written = trial.write();
            trial.time(Step.HOURLY, () -> cli.json("backup"));
            sandbox.awaitRestorable(ClusterTime.of(written.time()));
            look(trial, cli, sandbox.cluster().client(), written);
            restore(trial, cli, sandbox.cluster().client(), backup.getString("id"), written);
            backUpUnderWrites(trial, cli, sandbox.cluster().client(), scoreboard);
        }
    }

    /** Empty if it failed, or was not asked for. */
    private static Document backUp(Trial trial, Cli cli, Step step) {
        Document backup = new Document();
        trial.time(step, () -> backup.putAll(cli.json("backup", "--full")), () -> verify(cli, backup));
        return backup;
    }

    /** Compares every document of a backup with the cluster's. */
    private static List<String> verify(Cli cli, Document backup) {
        cli.run("verify", backup.getString("id")).succeeded();
        return List.of();
    }

    private static void look(Trial trial, Cli cli, MongoClient client, Snapshot written) {
        BsonDocument shipment = Objects.requireNonNull(shipments(client).find().first());
        String id = idAsJson(shipment);
        String namespace = Tollmere.DATABASE + "." + Tollmere.SHIPMENTS;
        trial.time(Step.STATUS, () -> cli.json("status"));
        trial.time(Step.LIST, () -> cli.json("list"));
        BsonDocument found = new BsonDocument();
        trial.time(
                Step.GET,
                () -> found.putAll(
                        BsonDocument.parse(cli.run("get", namespace, "--id", id, "--time", timeOf(written), "--json")
                                .succeeded()
                                .out())),
                () -> found.equals(shipment) ? List.of() : List.of("get gave " + found.toJson()));
        trial.time(Step.HISTORY, () -> cli.run("history", namespace, "--id", id).succeeded());
        trial.time(Step.VERIFY, () -> cli.run("verify").succeeded());
    }

    /** Each restore starts from a state other than its goal, so one that did nothing would be caught. */
    private static void restore(Trial trial, Cli cli, MongoClient client, String backupId, Snapshot written) {
        String time = timeOf(written);
        shipments(client).updateMany(Filters.mod("customer", ONE_DAMAGED_IN, 0), Updates.set("status", "lost"));
        shipments(client).deleteOne(Filters.empty());
        trial.timeRestore(
                Step.REWIND, written, () -> cli.json("restore", "--time", time, "--method", "rewind", "--yes"));
        if (trial.wants(Step.RESTORE_AUTO)) {
            shipments(client)
                    .updateMany(Filters.mod("customer", ONE_BADLY_DAMAGED_IN, 0), Updates.set("status", "lost"));
            trial.timeRestore(Step.RESTORE_AUTO, written, () -> cli.json("restore", "--time", time, "--yes"));
        }
        trial.timeRestore(
                Step.REWIND_LOG,
                trial.seeded(),
                () -> cli.json("restore", "--backup", backupId, "--method", "rewind", "--yes"));
        shipments(client).deleteOne(Filters.empty());
        trial.timeRestore(
                Step.RESTORE_TIME, written, () -> cli.json("restore", "--time", time, "--method", "load", "--yes"));
        trial.timeRestore(
                Step.RESTORE,
                trial.seeded(),
                () -> cli.json("restore", "--backup", backupId, "--method", "load", "--yes"));
        shipments(client).deleteOne(Filters.empty());
        trial.timeRestore(
                Step.FILES_TIME, written, () -> cli.json("restore", "--time", time, "--method", "files", "--yes"));
        if (trial.wants(Step.FILES)) {
            client.getDatabase(Tollmere.DATABASE).drop();
            client.getDatabase(Tollmere.SMALL_DATABASE).drop();
            trial.timeRestore(
                    Step.FILES,
                    trial.seeded(),
                    () -> cli.json("restore", "--backup", backupId, "--method", "files", "--yes"));
        }
    }

    private static void backUpUnderWrites(Trial trial, Cli cli, MongoClient client, Scoreboard scoreboard) {
        if (!trial.wants(Step.BACKUP_BUSY)) {
            return;
        }
        Tollmere data = trial.job().data();
        TrafficSpec steady =
                TrafficSpec.atRate(data.seed() + 1, STEADY_WRITES_PER_SECOND).withThreads(STEADY_THREADS);
        try (Traffic traffic = Traffic.start(client, data, steady)) {
            Uninterruptibles.sleepUninterruptibly(WARM_UP);
            traffic.report();
            Uninterruptibles.sleepUninterruptibly(QUIET_SAMPLE);
            scoreboard.remark("Before backup-busy: " + traffic.report());
            trial.time(Step.BACKUP_BUSY, () -> {
                traffic.report();
                cli.json("backup", "--full");
                scoreboard.remark("During backup-busy: " + traffic.report());
            });
        }
    }

    private static MongoCollection<BsonDocument> shipments(MongoClient client) {
        return client.getDatabase(Tollmere.DATABASE).getCollection(Tollmere.SHIPMENTS, BsonDocument.class);
    }

    private static String timeOf(Snapshot snapshot) {
        return ClusterTime.of(snapshot.time()).instant().toString();
    }

    /** The driver writes only whole documents as JSON. */
    private static String idAsJson(BsonDocument document) {
        String json = new BsonDocument("_id", document.get("_id"))
                .toJson(JsonWriterSettings.builder()
                        .outputMode(JsonMode.EXTENDED)
                        .build());
        return json.substring(json.indexOf(':') + 1, json.length() - 1).strip();
    }
}
