package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.MongoCollection;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.standby.StandingBy;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever its source was doing, and however its agents died, a standby's promotion to a random time equals the judge's snapshot. */
@Timeout(1800)
@Tag("soak")
class StandbyMixIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int MOMENTS = 4;
    private static final String NO_EXPIRY = "--setParameter=ttlMonitorEnabled=false";

    private volatile boolean working = true;

    @ParameterizedTest
    @CsvSource({"1, 8.0.23", "2, 8.3.7", "3, 7.0.34"})
    void seedsAndVersions(int seed, String version) {
        Random random = new Random(seed);
        Sandbox source = LAB.sandbox(shape(seed, version)
                .cacheMb(1024)
                .mongodArguments(
                        "--setParameter=ttlMonitorSleepSecs=2",
                        "--setParameter=orphanCleanupDelaySecs=2",
                        "--setParameter=reshardingMinimumOperationDurationMillis=0",
                        "--setParameter=reshardingDelayBeforeRemainingOperationTimeQueryMillis=0"));
        List<StandingBy> standbys = Stream.of("spare-a-", "spare-b-")
                .map(prefix -> new StandingBy(
                        LAB.sandbox(shape(seed, version).prefix(prefix).mongodArguments(NO_EXPIRY))))
                .toList();
        source.init();
        source.cli().json("backup");
        standbys.forEach(standby -> standby.follow(source.store()));
        CompletableFuture<Void> faults =
                CompletableFuture.runAsync(() -> harass(standbys, new Random(seed)), Thread::startVirtualThread);
        List<MixedWorkload.Moment> moments;
        try {
            moments = new MixedWorkload(source, version, random).run(MOMENTS);
        } finally {
            working = false;
            faults.join();
        }
        source.cluster()
                .members()
                .forEach(member -> member.admin(Document.parse("{setParameter: 1, ttlMonitorEnabled: false}")));
        Snapshot last = new Restoring(source).remember();
        standbys.forEach(standby -> standby.awaitReady(last.time()));
        source.destroyCluster();

        promote(standbys.getFirst(), last);
        promoteThroughKills(
                standbys.getLast(), moments.get(random.nextInt(MOMENTS)).data(), random);
        // One that is seeded at the end has no copy of what was dropped.
        standbys.getFirst().empty();
        standbys.getFirst().follow(source.store());
        standbys.getFirst().awaitReady(last.time());
        MixedWorkload.Moment moment = moments.get(random.nextInt(MOMENTS));
        promote(standbys.getFirst(), moment.data(), "--users");
        assertThat(moment.accounts().differencesTo(new Judge(standbys.getFirst().client()).accounts()))
                .isEmpty();
    }

    /** For other seeds: {@code -Dmix.seed=40 -Dmix.version=8.3.7}. */
    @Test
    @EnabledIfSystemProperty(named = "mix.seed", matches = ".+")
    void aChosenSeed() {
        seedsAndVersions(
                Integer.getInteger("mix.seed"), System.getProperty("mix.version", ClusterSpec.DEFAULT_VERSION));
    }

    private static ClusterSpec shape(int seed, String version) {
        ClusterSpec spec = seed % 2 == 0 && !version.startsWith("7")
                ? ClusterSpec.sharded(2).configShard()
                : ClusterSpec.sharded(2);
        return spec.withoutLogins().members(1).version(version);
    }

    private static void promote(StandingBy standby, Snapshot to, String... options) {
        standby.promote(to, options);
        standby.assertHolds(to);
        assertThat(standby.events()).as("a load would hide a wrong copy").doesNotContain("loaded anew");
    }

    /** Every agent dies once in each phase that lasts long enough to be seen. */
    private static void promoteThroughKills(StandingBy standby, Snapshot to, Random random) {
        Cli.Running promotion = standby.startPromotion(to.time());
        Set<String> seen = Sets.newHashSet("FOLLOWING", "ENDED");
        MongoCollection<BsonDocument> rows = Menagerie.collection(standby.client(), "admin", "cutline.state");
        while (!promotion.result().isDone()) {
            String phase = rows.find(Fields.of("_id", "standby/state"))
                    .first()
                    .getDocument("value")
                    .getString("phase")
                    .getValue();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(seen.contains(phase) ? 20 : 300)));
            if (seen.add(phase)) {
                standby.sandbox().agents().forEach(Child::kill);
                standby.sandbox().agents().forEach(Child::start);
            }
        }
        System.out.println("killed the agents at " + seen);
        promotion.await().succeeded();
        standby.assertHolds(to);
        assertThat(standby.events()).doesNotContain("loaded anew");
    }

    private void harass(List<StandingBy> standbys, Random random) {
        List<Child> agents = standbys.stream()
                .flatMap(standby -> standby.sandbox().agents().stream())
                .toList();
        while (working) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(15_000)));
            Child agent = agents.get(random.nextInt(agents.size()));
            agent.kill();
            agent.start();
        }
    }
}
