import com.google.common.base.Stopwatch;
import com.mongodb.ReadPreference;
import com.mongodb.client.MongoClient;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.bson.Document;

/** Restores one backup by the load and by files. Arguments: a folder, the shipments, each member's cores, and the ways. */
public final class Race {
    private final Sandbox sandbox;
    private final Hosts hosts;
    private final MongoClient client;
    private final Judge judge;
    private final Snapshot seeded;
    private final Snapshot written;
    private final ClusterTime backupTime;
    private final ClusterTime time;

    private Race(Sandbox sandbox, Tollmere data, int cores) {
        this.sandbox = sandbox;
        this.hosts = new Hosts(sandbox, cores);
        this.client = sandbox.cluster().client();
        this.judge = new Judge(client);
        Seeder.seed(client, data);
        this.seeded = judge.now();
        sandbox.init();
        this.backupTime = Sandbox.time(sandbox.cli().json("backup", "--full"), "time");
        TrafficSpec spec = TrafficSpec.atRate(1, TrafficSpec.FLAT_OUT).withThreads(8).withBatch(200);
        try (Traffic traffic = Traffic.start(client, data, spec)) {
            Await.until("the writes", Duration.ofHours(1), () -> traffic.writes() >= data.shipments() / 4);
        }
        this.time = ClusterTime.endOfSecond(ClusterTime.of(judge.time()).instant());
        this.written = judge.at(time.bson());
        sandbox.awaitRestorable(time);
        hosts.pinAll();
    }

    public static void main(String[] args) {
        ClusterSpec spec = ClusterSpec.sharded(2).cacheMb(1024).oplogMb(1024).fullSizeJournal();
        try (Sandbox sandbox = Sandbox.start(spec, Path.of(args[0]))) {
            Race race = new Race(sandbox, Tollmere.of(1, Integer.parseInt(args[1])), Integer.parseInt(args[2]));
            List.of(args).subList(3, args.length).forEach(race::run);
        }
        System.exit(0);
    }

    /** Loads must come first, as the other ways end the agents. "catch-up" must follow "ahead". */
    private void run(String way) {
        if (!way.equals("catch-up")) {
            client.getDatabase(Tollmere.DATABASE).getCollection(Tollmere.SHIPMENTS).deleteOne(new Document());
        }
        if (!way.equals("load")) {
            sandbox.agents().forEach(Child::kill);
        }
        switch (way) {
            case "load" -> time(way, written, () -> {
                sandbox.cli().json("restore", "--time", "" + time.instant(), "--method", "load", "--yes");
                return "";
            });
            case "copy" -> time(way, written, () -> files(1, 2, time));
            case "each" -> time(way, written, () -> files(3, 0, time));
            case "missed" -> time(way, written, () -> files(2, 0, time));
            case "ahead" -> time(way, seeded, () -> files(3, 0, backupTime));
            case "catch-up" -> time(way, written, () -> files(3, 0, time, backupTime));
            default -> throw new IllegalArgumentException(way);
        }
    }

    private String files(int builders, int copies, ClusterTime... times) {
        List<ReplicaSet> shards = sandbox.cluster().shards();
        List<String> phases = Parallel.map(
                shards.size(), shards, shard -> new FileRestore(hosts, shard, times).run(builders, copies));
        client.getDatabase(Tollmere.DATABASE).getCollection(Tollmere.SHIPMENTS).estimatedDocumentCount();
        return phases.getFirst();
    }

    private void time(String way, Snapshot expected, Supplier<String> restore) {
        settle();
        Stopwatch stopwatch = Stopwatch.createStarted();
        String phases = restore.get();
        double seconds = stopwatch.elapsed().toMillis() / 1e3;
        settle();
        List<Object> verdicts = Parallel.map(
                2, List.<Supplier<Object>>of(() -> judge.compare(expected), this::membersAgree), Supplier::get);
        System.out.printf("%s %.1f s;%s; differences %s; members agree: %s%n", way, seconds, phases, verdicts.get(0), verdicts.get(1));
    }

    private void settle() {
        sandbox.cluster().shards().forEach(ReplicaSet::awaitHealthy);
        Document barrier = Document.parse("{appendOplogNote: 1, data: {}, writeConcern: {w: 3}}");
        sandbox.cluster().shards().forEach(shard -> shard.primary().admin(barrier));
        Parallel.forEach(hosts.members().size(), hosts.members(), member -> member.admin(new Document("fsync", 1)));
    }

    /** The judge sees only the primaries. */
    private boolean membersAgree() {
        List<String> hashes = Parallel.map(hosts.members().size(), hosts.members(), member -> member.client()
                .getDatabase(Tollmere.DATABASE)
                .runCommand(new Document("dbHash", 1), ReadPreference.nearest())
                .getString("md5"));
        return hashes.stream().distinct().count() == sandbox.cluster().shards().size();
    }
}
