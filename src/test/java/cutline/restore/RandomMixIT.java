package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.restore.MixedWorkload.Moment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.bson.Document;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever a cluster was doing, a restore to a random time equals the judge's snapshot, by each route and elsewhere. */
@Timeout(1800)
class RandomMixIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private final List<String> differences = new ArrayList<>();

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

    void mix(int seed, String version, int count) {
        Random random = new Random(seed);
        Sandbox source = LAB.sandbox(sourceShape(seed, version)
                .members(1)
                .cacheMb(1024)
                .version(version)
                .mongodArguments(
                        "--setParameter=ttlMonitorSleepSecs=2",
                        "--setParameter=orphanCleanupDelaySecs=2",
                        "--setParameter=reshardingMinimumOperationDurationMillis=0",
                        "--setParameter=reshardingDelayBeforeRemainingOperationTimeQueryMillis=0"));
        source.init();
        List<Moment> moments = new ArrayList<>(new MixedWorkload(source, version, random).run(count));
        // Or restored documents would expire before the judge could read them.
        source.cluster()
                .members()
                .forEach(member -> member.admin(Document.parse("{setParameter: 1, ttlMonitorEnabled: false}")));
        source.awaitRestorable(ClusterTime.of(moments.getLast().data().time()));

        // Newest first, as each rewind replaces some collections, and those cannot be rewound in place again.
        moments.reversed().forEach(moment -> restore(source, moment, "--method", "rewind"));
        Collections.shuffle(moments, random);
        moments.forEach(moment -> restore(source, moment, "--method", "load"));
        source.destroyCluster();

        Sandbox target = LAB.sandbox(otherShape(seed)
                .members(1)
                .prefix("other-")
                .version(version)
                .mongodArguments("--setParameter=ttlMonitorEnabled=false"));
        moments.subList(0, count / 3).forEach(moment -> restore(target, moment, new Restoring(source).asSource()));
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

    private void restore(Sandbox target, Moment moment, String... options) {
        String[] always = Rewinding.restore(moment.data(), "--yes", "--json", "--users");
        Cli.Result result = target.cli().run(ObjectArrays.concat(always, options, String.class));
        List<String> found = new ArrayList<>();
        if (result.status() == 0) {
            Judge judge = new Judge(target.cluster().client());
            Snapshot data = moment.data();
            found.addAll(judge.compare(target.cluster().routers().isEmpty() ? data.withoutShardKeys() : data));
            found.addAll(moment.accounts().differencesTo(judge.accounts()));
        } else {
            found.add(result.out());
        }
        System.out.println(result.command() + " took " + result.elapsed().toSeconds() + " s: " + found);
        found.forEach(difference -> differences.add(result.command() + ": " + difference));
    }
}
