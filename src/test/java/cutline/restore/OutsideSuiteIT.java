package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.mongodb.MongoCommandException;
import com.mongodb.client.MongoClient;
import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Our own workloads share the code's assumptions, and other people's do not. This records the writes of Mongoose's tests, from
 * the checkout that CUTLINE_MONGOOSE names, and replays them in step, each test in a database of its own. So one time falls
 * inside all of them.
 */
@EnabledIfEnvironmentVariable(named = OutsideSuiteIT.FOLDER, matches = ".+")
class OutsideSuiteIT {
    static final String FOLDER = "CUTLINE_MONGOOSE";

    @RegisterExtension
    static final Lab LAB = new Lab();

    /** The others test connections, drivers and sharding, and name other hosts. */
    private static final String FILES =
            "(aggregate|collection.capped|document|geojson|model|query|timestamps|types|versioning).*\\.js";

    private static final int TESTS_AT_ONCE = 200;
    private static final int ROUNDS = 12;

    @Test
    void itsWritesComeBackByEachRoute() throws IOException {
        List<TappedWrites> tests = record(Path.of(System.getenv(FOLDER)));
        assertThat(tests).hasSizeGreaterThan(100);
        Sandbox sandbox = Rewinding.backedUp(LAB.sandbox(
                ClusterSpec.replicaSet().members(1).mongodArguments("--setParameter", "ttlMonitorSleepSecs=86400")));
        for (List<TappedWrites> some : Lists.partition(tests, TESTS_AT_ONCE)) {
            replayAndRestore(sandbox, some);
        }
        System.out.println("figure: tests with updates: " + tests.size() + ", write commands: "
                + tests.stream()
                        .mapToInt(test -> Math.min(ROUNDS, test.commands().size()))
                        .sum());
    }

    private static List<TappedWrites> record(Path suite) throws IOException {
        Path tapped = LAB.newFolder();
        try (LocalCluster server =
                        LAB.cluster(ClusterSpec.replicaSet().members(1).withoutLogins());
                Stream<Path> files = Files.list(suite.resolve("test"))) {
            String address = server.config().primary().address();
            // With its own configuration, the suite downloads a server.
            List<String> mocha =
                    new ArrayList<>(List.of("--no-config", "--no-package", "--exit", "--timeout", "20000"));
            mocha.addAll(List.of(
                    "--require",
                    Checkout.root().resolve("src/test/resources/suites/tap.js").toString()));
            files.filter(file -> file.getFileName().toString().matches(FILES))
                    .sorted()
                    .forEach(file -> mocha.add(file.toString()));
            Map<String, String> environment = Map.of(
                    "MONGOOSE_TEST_URI", "mongodb://" + address + "/?directConnection=true",
                    "TAP_PORT", address.substring(address.indexOf(':') + 1),
                    "TAP_FOLDER", tapped.toString());
            // Whether its tests pass is no concern here.
            Cli.of(suite.resolve("node_modules/.bin/mocha"), environment, LAB.newFolder())
                    .limitedTo(Duration.ofMinutes(30))
                    .run(mocha.toArray(String[]::new));
        }
        try (Stream<Path> files = Files.list(tapped)) {
            return files.sorted()
                    .map(TappedWrites::in)
                    .filter(TappedWrites::hasUpdates)
                    .toList();
        }
    }

    private static void replayAndRestore(Sandbox sandbox, List<TappedWrites> tests) {
        Restoring cluster = new Restoring(sandbox);
        List<Integer> numbers = IntStream.range(0, tests.size()).boxed().toList();
        List<Snapshot> rounds = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            int step = round;
            Parallel.forEach(
                    4,
                    numbers,
                    number -> tests.get(number).commands().stream()
                            .skip(step)
                            .findFirst()
                            .ifPresent(command -> send(cluster.client(), "suite" + number, command)));
            rounds.add(cluster.remember());
            if (round % 3 == 2) {
                sandbox.cli().json("verify");
            }
        }
        new Rewinding(sandbox, "").rewindTo(rounds.get(4));
        cluster.restore(rounds.get(3));
        cluster.assertHolds(rounds.get(3));
        Parallel.forEach(
                4,
                numbers,
                number -> cluster.client().getDatabase("suite" + number).drop());
    }

    private static void send(MongoClient client, String db, BsonDocument command) {
        try {
            client.getDatabase(db)
                    .runCommand(new RawBsonDocument(RawDocument.of(command).copy()));
        } catch (MongoCommandException refused) {
            // Many tests are about what the server refuses.
        }
    }
}
