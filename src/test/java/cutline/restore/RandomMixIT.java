package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Contents;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.past.ClusterAt;
import cutline.restore.MixedWorkload.Moment;
import cutline.run.RunReader;
import cutline.selfcheck.ConstantComparison;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import org.bson.Document;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever a cluster was doing, a restore to a random time equals the judge's snapshot, by each route and elsewhere. */
@Timeout(1800)
class RandomMixIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int FOLDS_PER_MOMENT = 20;
    private static final String NEWEST_VERSION = "8.3.7";

    private final List<String> differences = new ArrayList<>();
    private boolean upgraded;

    @Test
    void oneShortRun() {
        mix(1, ClusterSpec.DEFAULT_VERSION, 3);
    }

    @Tag("soak")
    @ParameterizedTest
    @CsvSource({"2, 8.3.7", "3, 7.0.34", "4, 8.0.23", "5, 8.3.7", "6, 7.0.34", "7, 8.0.23"})
    void moreSeedsAndVersions(int seed, String version) {
        mix(seed, version, 8);
    }

    /** For seeds beyond those above: {@code -Dmix.seed=40 -Dmix.version=8.3.7}. */
    @Tag("soak")
    @Test
    @EnabledIfSystemProperty(named = "mix.seed", matches = ".+")
    void aChosenSeed() {
        mix(Integer.getInteger("mix.seed"), System.getProperty("mix.version", ClusterSpec.DEFAULT_VERSION), 8);
    }

    void mix(int seed, String version, int count) {
        Random random = new Random(seed);
        Sandbox source = LAB.sandbox(sourceShape(seed, version)
                .withoutLogins()
                .members(1)
                .cacheMb(1024)
                .version(version)
                .mongodArguments(
                        "--setParameter=ttlMonitorEnabled=false",
                        "--setParameter=ttlMonitorSleepSecs=2",
                        "--setParameter=orphanCleanupDelaySecs=2",
                        "--setParameter=reshardingMinimumOperationDurationMillis=0",
                        "--setParameter=reshardingDelayBeforeRemainingOperationTimeQueryMillis=0"));
        // Expiry is on only during the workload. A restore by files restarts members, which must come back with it off.
        source.cluster()
                .members()
                .forEach(member -> member.admin(Document.parse("{setParameter: 1, ttlMonitorEnabled: true}")));
        source.init();
        ConstantComparison comparison =
                LAB.closing(new ConstantComparison(source, source.cluster().members()));
        MixedWorkload workload = new MixedWorkload(source, version, random);
        List<Moment> moments = new ArrayList<>(workload.run(count));
        // Or restored documents would expire before the judge could read them.
        source.cluster()
                .members()
                .forEach(member -> member.admin(Document.parse("{setParameter: 1, ttlMonitorEnabled: false}")));
        new Restoring(source).remember();
        List<ClusterTime> unseen = new ArrayList<>(workload.timesInsideDdl());
        Collections.shuffle(unseen, random);
        foldEach(source, unseen.stream().limit((long) count * FOLDS_PER_MOMENT).toList());

        // Rewinds come first, as nothing that a load has replaced can be rewound in place.
        Collections.shuffle(moments, random);
        moments.subList(0, count / 3).forEach(moment -> restoreDatabase(source, moment, random, "rewind"));
        moments.forEach(moment -> restore(source, moment, "--method", "rewind"));
        unseen.subList(0, count / 3).forEach(time -> compareRoutes(source, time));
        moments.forEach(moment -> restore(source, moment, "--method", "load"));
        moments.subList(0, count / 3).forEach(moment -> restoreDatabase(source, moment, random, "load"));
        moments.subList(0, count / 3).forEach(moment -> restore(source, moment, "--method", "files"));
        moments.subList(0, count / 3).forEach(moment -> restoreDatabase(source, moment, random, "files"));
        comparison.alarms().forEach(alarm -> differences.add("a false alarm: " + alarm));
        assertThat(comparison.finishedRounds()).isPositive();
        source.destroyCluster();

        upgraded = random.nextBoolean() && !version.equals(NEWEST_VERSION);
        // Neither cluster has logins: --users from another cluster would end the sessions of the judge.
        Sandbox target = LAB.sandbox(otherShape(seed)
                .withoutLogins()
                .members(1)
                .prefix("other-")
                .version(upgraded ? NEWEST_VERSION : version)
                .mongodArguments("--setParameter=ttlMonitorEnabled=false"));
        moments.subList(0, count / 3).forEach(moment -> restore(target, moment, new Restoring(source).asSource()));
        String[] byFiles = ObjectArrays.concat("--method=files", new Restoring(source).asSource());
        moments.subList(count / 3, 2 * (count / 3)).forEach(moment -> restore(target, moment, byFiles));
        assertThat(differences).isEmpty();
    }

    private static ClusterSpec sourceShape(int seed, String version) {
        ClusterSpec spec = ClusterSpec.sharded(2);
        return seed % 2 == 0 && !version.startsWith("7") ? spec.configShard() : spec;
    }

    private static ClusterSpec otherShape(int seed) {
        return List.of(ClusterSpec.replicaSet(), ClusterSpec.sharded(3), ClusterSpec.sharded(1))
                .get(seed % 3);
    }

    /** A fold fails on a collection that its shard lacks, and on a change to a document that it has never seen. */
    private void foldEach(Sandbox source, List<ClusterTime> times) {
        try (ObjectStore store = Stores.open(
                StoreAddress.parse(source.store().url(), source.store().endpoint()))) {
            ArchiveView view = new Archive(store).view();
            RunReader reader = new RunReader(store);
            for (ClusterTime time : times) {
                ClusterAt then = ClusterAt.of(view, time, reader);
                long documents = then.collections().stream()
                        .flatMap(
                                collection -> collection.parts().stream().map(part -> then.documents(collection, part)))
                        .mapToLong(part -> part.toList().size())
                        .sum();
                assertThat(documents).as("documents at %s", time).isPositive();
            }
        }
    }

    /** Where the judge cannot look, both routes must succeed and agree. */
    private void compareRoutes(Sandbox source, ClusterTime time) {
        restore(source, time, _ -> List.of(), "--method", "rewind");
        Snapshot rewound = new Restoring(source).judge().now();
        restore(source, time, judge -> judge.compare(rewound), "--method", "load");
    }

    /** One database goes back, and the others stay as they are. */
    private void restoreDatabase(Sandbox source, Moment moment, Random random, String method) {
        String db = random.nextBoolean() ? "shop" : Menagerie.DB;
        Predicate<String> inside = namespace -> namespace.startsWith(db + ".");
        Map<String, Contents> expected = new HashMap<>(
                new Restoring(source).judge().now().only(inside.negate()).namespaces());
        expected.putAll(moment.data().only(inside).namespaces());
        Snapshot mixed = new Snapshot(moment.data().time(), expected);
        restore(source, ClusterTime.of(mixed.time()), judge -> judge.compare(mixed), "--method", method, "--only", db);
    }

    private void restore(Sandbox target, Moment moment, String... options) {
        Snapshot placed = target.cluster().shards().size() > 1
                ? moment.data()
                : moment.data().withoutPartialIndexes();
        Snapshot data = target.cluster().routers().isEmpty() ? placed.withoutShardKeys() : placed;
        restore(
                target,
                ClusterTime.of(data.time()),
                judge ->
                        Iterables.concat(compare(data, judge), moment.accounts().differencesTo(judge.accounts())),
                ObjectArrays.concat("--users", options));
    }

    /** A collation takes the version of the target's library. */
    private List<String> compare(Snapshot expected, Judge judge) {
        return upgraded
                ? expected.withoutCollationVersions().differencesTo(judge.now().withoutCollationVersions())
                : judge.compare(expected);
    }

    /** It goes on after a difference, because a run takes minutes and cannot be repeated exactly. */
    private void restore(Sandbox target, ClusterTime time, Function<Judge, Iterable<String>> check, String... options) {
        String[] always = {"restore", "--time", time.toString(), "--yes", "--json"};
        Cli.Result result = target.cli().run(ObjectArrays.concat(always, options, String.class));
        List<String> found = new ArrayList<>();
        if (result.status() == 0) {
            check.apply(new Restoring(target).judge()).forEach(found::add);
            found.addAll(inconsistencies(target));
        } else {
            found.add(result.out());
        }
        System.out.println(result.command() + " took " + result.elapsed().toSeconds() + " s: " + found);
        found.forEach(difference -> differences.add(result.command() + ": " + difference));
    }

    private static List<String> inconsistencies(Sandbox target) {
        if (target.cluster().routers().isEmpty()) {
            return List.of();
        }
        return Menagerie.run(target.cluster().client(), "admin", "{checkMetadataConsistency: 1}")
                .getDocument("cursor")
                .getArray("firstBatch")
                .stream()
                .map(Object::toString)
                .toList();
    }
}
