package cutline.lab;

import com.mongodb.client.MongoClient;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.cli.output.Output;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.bson.Document;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code cutline lab demo}, which {@code scripts/demo} runs. Cutline is driven by the commands that it prints. */
@Command(
        name = "demo",
        description = "Backs up a local cluster under writes, wrecks it, and restores it to the second before.")
final class DemoCommand implements Runnable {
    private static final Tollmere DATA = Tollmere.of(1, 40_000);
    private static final int WRITES_PER_SECOND = 50;
    // Slow enough that there is time to kill a worker part-way.
    private static final String BACKUP_RATE = "1MB";
    private static final String WATCHED_SHARD = "shard0";

    @Mixin
    Output output;

    @Override
    public void run() {
        Path folder = Checkout.root().resolve("target/demo");
        Folders.delete(folder);
        heading("Start 2 shards of 3, a config group of 3, a store, and an agent beside each mongod");
        try (Sandbox sandbox = Sandbox.start(ClusterSpec.sharded(2), folder)) {
            say(sandbox.processes().size() + " processes are running. Their logs are in " + sandbox.logs() + ".");
            tell(sandbox);
            heading("Clean up");
        }
        Folders.delete(folder);
        say("Nothing is left running. To try it yourself: bin/cutline sandbox up");
    }

    private void tell(Sandbox sandbox) {
        MongoClient client = sandbox.cluster().client();
        Judge judge = new Judge(client);
        heading("Load %,d shipments, and keep writing: updates, scans and cross-shard transfers"
                .formatted(DATA.shipments()));
        Seeder.seed(client, DATA);
        Snapshot good;
        try (Traffic traffic = Traffic.start(client, DATA, TrafficSpec.atRate(1, WRITES_PER_SECOND))) {
            cutline(
                    sandbox,
                    "init",
                    "--store",
                    sandbox.store().url(),
                    "--endpoint",
                    sandbox.store().endpoint(),
                    "--schedule",
                    "off");
            backUpDespiteACrash(sandbox);
            good = wreck(client, judge);
            say("The application saw " + traffic.stop() + ".");
        }
        Instant second = ClusterTime.of(good.time()).instant();
        heading("Restore to " + second + ", the second before");
        sandbox.awaitRestorable(ClusterTime.of(good.time()));
        cutline(sandbox, "list");
        cutline(sandbox, "restore", "--time", second.toString(), "--yes");

        heading("Compare with what MongoDB itself showed at that second");
        List<String> differences = judge.compare(good);
        if (!differences.isEmpty()) {
            throw new Failure("the restored cluster differs:\n" + String.join("\n", differences));
        }
        say("Equal, byte for byte, with indexes and options: " + good + ".");
    }

    private void backUpDespiteACrash(Sandbox sandbox) {
        heading("Back up under those writes, and kill a worker part-way");
        say("$ cutline backup --max-rate " + BACKUP_RATE + " --no-wait");
        String id = sandbox.cli()
                .json("backup", "--max-rate", BACKUP_RATE, "--no-wait")
                .getString("id");
        Document first = Await.value(
                "a worker to copy something",
                () -> sandbox.heldGroup(WATCHED_SHARD).filter(group -> number(group, "bytesDone") > 0));
        sandbox.agent(sandbox.cluster().member(first.getString("holder"))).kill();
        say("Killed (SIGKILL) " + describe(first));
        Document second = Await.value(
                "another agent to take over",
                () -> sandbox.heldGroup(WATCHED_SHARD)
                        .filter(group -> number(group, "token") > number(first, "token")));
        say("Taken over by    " + describe(second));
        cutline(sandbox, "wait", id);
    }

    private Snapshot wreck(MongoClient client, Judge judge) {
        heading("Wreck the shipments with an update that lacks its filter");
        ClusterTime lastGood =
                ClusterTime.endOfSecond(ClusterTime.of(judge.time()).instant());
        Snapshot good = judge.at(lastGood.bson());
        long wrecked = client.getDatabase(Tollmere.DATABASE)
                .getCollection(Tollmere.SHIPMENTS)
                .updateMany(Filters.empty(), Updates.combine(Updates.set("status", "lost"), Updates.unset("to")))
                .getModifiedCount();
        say("%,d shipments are marked lost and have no address. Since %s:".formatted(wrecked, lastGood.instant()));
        judge.compare(good).stream()
                .filter(text -> text.contains("documents differ"))
                .forEach(text -> say("  " + text));
        return good;
    }

    private static String describe(Document group) {
        return "the agent of %s at %s: token %d, %,d of %,d bytes done."
                .formatted(
                        group.getString("name"),
                        group.getString("holder"),
                        number(group, "token"),
                        number(group, "bytesDone"),
                        number(group, "bytesTotal"));
    }

    private static long number(Document json, String field) {
        return json.get(field, Number.class).longValue();
    }

    private void cutline(Sandbox sandbox, String... arguments) {
        say("$ cutline " + String.join(" ", arguments));
        sandbox.cli().run(arguments).succeeded().out().lines().forEach(this::say);
    }

    private void heading(String text) {
        output.stream().println("\n== " + text);
        output.stream().flush();
    }

    private void say(String text) {
        output.stream().println("   " + text);
        output.stream().flush();
    }
}
