package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.MongoClient;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.archive.Layer;
import cutline.archive.Sources;
import cutline.archive.Span;
import cutline.backup.BackupRequest;
import cutline.backup.Backups;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.Result;
import cutline.control.Row;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.past.GroupAt;
import cutline.retention.Needs;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import cutline.store.ObjectStore.Listed;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A week in which an hour lasts a second: 168 backups under load with a short {@code --retain}, while the agents that
 * compact and log are killed and paused. Then the agents stop, and what they left is put to the test.
 */
class CompressedWeekIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Tollmere DATA = Tollmere.of(5, 4000);
    private static final int BACKUPS = 168;
    private static final int FULL_BACKUP = 120;
    private static final int TIDY_UP = 130;
    private static final int BACKUPS_PER_FAULT = 28;
    private static final Duration RETAIN = Duration.ofSeconds(100);
    private static final Duration HOUR = Duration.ofMillis(900);
    private static final Duration LONGER_THAN_A_LEASE = Duration.ofSeconds(12);
    private static final Duration TIME_TO_STOP = Duration.ofSeconds(10);
    private static final int RANDOM_SECONDS = 3;

    private static final Random random = new Random(168);
    /** The size of all slices ever stored, by when that was so. */
    private static final NavigableMap<ClusterTime, Long> logBytes = new TreeMap<>();

    private static final List<Snapshot> expected = new ArrayList<>();
    private static Sandbox source;
    private static Sandbox target;
    private static ArchiveView view;
    private static Span window;

    @BeforeAll
    static void liveThroughTheWeek() {
        source = LAB.sandbox(ClusterSpec.sharded(2).snapshotHistory(Duration.ofMinutes(20)));
        MongoClient client = source.cluster().client();
        Seeder.seed(client, DATA);
        source.init("--retain", RETAIN.toSeconds() + "s");
        Archive archive = new Archive(LAB.closing(Stores.open(
                StoreAddress.parse(source.store().url(), source.store().endpoint()))));
        try (Cluster cluster =
                        Cluster.connect(new ConnectionString(source.cluster().uri()));
                Traffic _ =
                        Traffic.start(client, DATA, TrafficSpec.atRate(5, 1000).withBatch(10))) {
            backUpHourly(cluster.control(), archive);
        }
        source.agents().forEach(Child::kill);

        view = archive.view();
        assertThat(view.window().spans()).hasSize(1);
        window = view.window().spans().getFirst();
        Judge judge = new Judge(client);
        expected.add(judge.at(window.from().bson()));
        expected.add(judge.at(window.to().bson()));
        random.longs(RANDOM_SECONDS, window.from().seconds(), window.to().seconds())
                .forEach(second -> expected.add(judge.at(endOf(second).bson())));
        compactedBases().stream()
                .limit(1)
                .forEach(base ->
                        expected.add(judge.at(base.time().max(window.from()).bson())));
        source.destroyCluster();
        target = LAB.sandbox(ClusterSpec.sharded(2).members(1).prefix("new-"));
    }

    private static void backUpHourly(Control control, Archive archive) {
        List<CompletableFuture<Void>> faults = new ArrayList<>();
        for (int hour = 0; hour < BACKUPS; hour++) {
            liveThroughHour(hour, control, archive, faults);
        }
        faults.forEach(CompletableFuture::join);
        if (!hasLastingCompactedBase(archive.view())) {
            goOnUntilABaseIsWritten(control, archive);
        }
    }

    /** A base is due by bytes, and on a slow machine the clients have written too few since the full backup. */
    private static void goOnUntilABaseIsWritten(Control control, Archive archive) {
        ArchiveView now = archive.view();
        long newest = now.window().spans().getLast().to().seconds() - 1;
        now.groups().forEach(group -> assertNoBaseIsOverdue(now, group, newest));

        List<CompletableFuture<Void>> faults = new ArrayList<>();
        int hour = BACKUPS;
        do {
            liveThroughHour(hour++, control, archive, faults);
        } while (hour < 2 * BACKUPS
                && !(faults.stream().allMatch(CompletableFuture::isDone) && hasLastingCompactedBase(archive.view())));
        faults.forEach(CompletableFuture::join);
    }

    private static void liveThroughHour(
            int hour, Control control, Archive archive, List<CompletableFuture<Void>> faults) {
        CompletableFuture<Void> nextHour = after(HOUR, () -> {});
        String id = "hour-" + hour;
        Backups.start(
                control, Backups.operation(id, "the test", Instant.now(), new BackupRequest(hour == FULL_BACKUP, 0)));
        if (hour % BACKUPS_PER_FAULT == BACKUPS_PER_FAULT / 2) {
            faults.add(hurtAHolder(control, faults.size()));
        }
        Result result = Await.value("backup " + id, () -> control.operations().result(id));
        assertThat(result.reason()).as(id).isNull();
        logBytes.put(result.time(), archive.outcome(id).orElseThrow().logBytes());
        if (hour == TIDY_UP) {
            deleteAndPrune(id);
        }
        nextHour.join();
    }

    /** One that will not expire while the clients and agents are being stopped. */
    private static boolean hasLastingCompactedBase(ArchiveView now) {
        ClusterTime soonOldest = endOf(now.window().spans().getLast().to().seconds()
                - RETAIN.minus(TIME_TO_STOP).toSeconds());
        return now.groups().stream()
                .filter(group -> !group.group().leads())
                .anyMatch(shard -> Needs.of(shard, soonOldest).bases().stream().anyMatch(shard::isCompacted));
    }

    private static void deleteAndPrune(String id) {
        Cli cli = source.cli();
        assertThat(cli.json("delete", id, "--dry-run").getBoolean("dryRun")).isTrue();
        assertThat(cli.json("list").toJson()).contains(id);
        Cli.Result unasked = cli.run("delete", id);
        assertThat(unasked.status()).as("%s", unasked).isEqualTo(2);
        assertThat(unasked.err()).contains("Would delete backup " + id);
        assertThat(cli.json("list").toJson()).contains(id);
        cli.json("delete", id, "--yes");
        assertThat(cli.json("events").toJson()).contains("deleted backup " + id);
        assertThat(cli.json("list").toJson()).doesNotContain(id);
        assertThat(cli.run("delete", id).status()).isEqualTo(3);
        assertThat(cli.json("prune", "--dry-run")
                        .get("bytesFreed", Number.class)
                        .longValue())
                .isPositive();
        assertThat(cli.json("prune").get("bytesFreed", Number.class).longValue())
                .isPositive();
    }

    /** Kills and pauses by turns. Every third victim holds a log, and the others a compaction. */
    private static CompletableFuture<Void> hurtAHolder(Control control, int number) {
        List<Row<Lease>> leases = control.leases().of(number % 3 == 2 ? Lease.LOG : Lease.COMPACTION);
        String host =
                leases.get(random.nextInt(leases.size())).value().claimed().host();
        Child agent = source.agent(source.cluster().member(host));
        if (number % 2 == 0) {
            agent.kill();
            return after(HOUR, agent::start);
        }
        agent.pause();
        return after(LONGER_THAN_A_LEASE, agent::resume);
    }

    @Test
    void theFirstTheLastAndRandomSecondsRestoreExactly() {
        for (Snapshot snapshot : expected) {
            Document outcome =
                    restore(ClusterTime.of(snapshot.time())).succeeded().json();
            assertThat(outcome.getString("state")).isEqualTo("done");
            assertThat(new Judge(target.cluster().client()).compare(snapshot))
                    .as("at %s", snapshot.time())
                    .isEmpty();
        }
    }

    @Test
    void oneSecondOutsideIsRefusedWithTheNearestGoodTime() {
        Cli.Result early = restore(endOf(window.from().seconds() - 1));
        assertThat(early.status()).isEqualTo(3);
        assertThat(early.json().getString("reason")).contains(window.from().describe());
        Cli.Result late = restore(endOf(window.to().seconds() + 1));
        assertThat(late.status()).isEqualTo(3);
        assertThat(late.json().getString("reason")).contains(window.to().describe());
    }

    @Test
    void oldHistoryHasExpiredAndEveryTierAndNewBasesAreInUse() {
        assertThat(window.from()).isGreaterThan(logBytes.firstKey());
        assertThat(window.to().seconds() - window.from().seconds())
                .isBetween(RETAIN.toSeconds() - 2, RETAIN.toSeconds() + 40);
        assertThat(view.backup("hour-1")).isEmpty();
        // The first backup may stay in the ledger for its images, but it has to leave the list.
        assertThat(view.ledger().unexpired()).isNotEmpty().allSatisfy(backup -> {
            assertThat(backup.id()).isNotEqualTo("hour-0");
            assertThat(backup.time()).isGreaterThanOrEqualTo(window.from());
        });
        assertThat(view.groups())
                .filteredOn(group -> !group.group().leads())
                .allSatisfy(shard -> assertThat(shard.layers().layers())
                        .extracting(Layer::tier)
                        .contains(Tiers.TOP));
        // Not on every shard: one whose log is mostly inserts has no use for a new base.
        assertThat(compactedBases()).isNotEmpty();
    }

    @Test
    void theStoreHoldsNoMoreThanTwiceTheLogAndThreeImages() {
        long log = logBytes.lastEntry().getValue()
                - logBytes.ceilingEntry(window.from()).getValue();
        long image = view.groups().stream()
                .mapToLong(group -> group.bases().getLast().storedBytes())
                .sum();
        long stored = view.store().list("").stream().mapToLong(Listed::size).sum();
        System.out.printf("stored %,d B; the window's log %,d B; an image %,d B%n", stored, log, image);
        assertThat(stored).isLessThanOrEqualTo(2 * log + 3 * image);
    }

    @Test
    void noSecondNeedsMoreThanTwiceTheLiveDataAndOneLargeLayer() {
        for (GroupView group : view.groups()) {
            LongStream.range(window.from().seconds(), window.to().seconds())
                    .forEach(second -> assertNoBaseIsOverdue(view, group, second));
        }
    }

    private static void assertNoBaseIsOverdue(ArchiveView seen, GroupView group, long second) {
        long largestLayer = group.layers().layers().stream()
                .mapToLong(Layer::storedBytes)
                .max()
                .orElse(0);
        Sources sources = group.sourcesAt(endOf(second));
        assertThat(RunRef.storedBytes(sources.base().all())
                        + RunRef.storedBytes(sources.log().all()))
                .as("%s at %s", group.group().name(), second)
                .isLessThanOrEqualTo(2 * liveBytes(seen, sources) + largestLayer);
    }

    private static List<Base> compactedBases() {
        return view.groups().stream()
                .filter(group -> !group.group().leads())
                .flatMap(shard -> shard.layers().bases().stream())
                .toList();
    }

    /** What the documents at that time take when stored, which is well under their BSON size. */
    private static long liveBytes(ArchiveView seen, Sources sources) {
        return RunWriter.write(new GroupAt(seen.store(), sources)
                        .documents(KeyRange.ALL)
                        .map(each -> new Version(each.key(), sources.time(), 0, Version.Kind.IMAGE, each.bytes()))
                        .toList())
                .bytes()
                .length;
    }

    private static Cli.Result restore(ClusterTime time) {
        String store = source.store().url();
        return target.cli()
                .run(
                        "restore",
                        "--yes",
                        "--json",
                        "--time",
                        time.toString(),
                        "--from",
                        store,
                        "--endpoint",
                        source.store().endpoint());
    }

    private static ClusterTime endOf(long second) {
        return ClusterTime.endOfSecond(Instant.ofEpochSecond(second));
    }

    private static CompletableFuture<Void> after(Duration delay, Runnable action) {
        return CompletableFuture.runAsync(
                () -> {
                    new SystemClock().sleep(delay);
                    action.run();
                },
                Thread::startVirtualThread);
    }
}
