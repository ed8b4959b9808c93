package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.MongoTimeoutException;
import com.mongodb.ReadPreference;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoDatabase;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.control.ManualClock;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.oplog.Destinations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Where a running {@code $out} will write, wherever it runs and whatever runs beside it. */
class ServerDestinationsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String BEFORE_RENAME = "outWaitBeforeTempCollectionRename";
    private static final String BEFORE_INSERT = "hangDuringBatchInsert";

    private static Node primary;
    private static Node secondary;
    private static Connector connector;

    private final List<CompletableFuture<Void>> running = new ArrayList<>();

    @BeforeAll
    static void start() {
        LocalCluster servers = LAB.cluster(ClusterSpec.replicaSet()
                .members(2)
                .electionTimeout(Duration.ofMinutes(1))
                .testCommands());
        ReplicaSet group = servers.groups().getFirst();
        primary = group.primary();
        secondary = group.secondaries().getFirst();
        connector = LAB.closing(new Connector(new ConnectionString(servers.uri())));
        shop().getCollection("orders").withWriteConcern(WriteConcern.W2).insertOne(new Document());
    }

    @AfterEach
    void letThemEnd() {
        for (Node member : List.of(primary, secondary)) {
            set(member, BEFORE_INSERT, "off");
            set(member, BEFORE_RENAME, "off");
        }
        running.forEach(CompletableFuture::join);
    }

    @Test
    void onesThatBeginInTurnAreToldApartOnAnyMember() {
        set(primary, BEFORE_RENAME, "alwaysOn");
        set(secondary, BEFORE_RENAME, "alwaysOn");
        String first = writeOut(secondary, "cards");
        assertThat(targetOf(first)).isEqualTo("cards");
        String second = writeOut(secondary, "report");
        assertThat(targetOf(second)).isEqualTo("report");
        String third = writeOut(primary, "cards");

        assertThat(List.of(first, second, third)).map(this::targetOf).containsExactly("cards", "report", "cards");
    }

    @Test
    void onesThatBeginTogetherAreToldApartWhileTheyWrite() {
        set(primary, BEFORE_INSERT, "alwaysOn");
        beginTogether();

        assertThat(working()).map(this::targetOf).containsExactlyInAnyOrder("cards", "report");
    }

    @Test
    void andNeitherPassesForKeptWhileTheyDoNot() {
        set(secondary, BEFORE_RENAME, "alwaysOn");
        beginTogether();
        working()
                .forEach(name -> Await.until(
                        "its insert", () -> shop().getCollection(name).countDocuments() > 0));
        Await.until(
                "the inserts' replies",
                () -> CopyOperation.on(connector.direct(primary.address()), "shop")
                        .isEmpty());

        assertThat(working()).allMatch(name -> endsIn("cards", name, destinations()));
    }

    @Test
    void anElectionIsWaitedOut() {
        set(primary, BEFORE_RENAME, "alwaysOn");
        String working = writeOut(primary, "cards");
        ManualClock clock = new ManualClock();
        Duration start = clock.uptime();
        Supplier<Server> late = () -> {
            if (clock.since(start).toSeconds() < 12) {
                throw new MongoTimeoutException("no primary");
            }
            return connector.direct(primary.address());
        };

        assertThat(endsIn("report", working, new ServerDestinations(late, connector::direct, clock)))
                .isFalse();
    }

    /** The primary holds each creation until both aggregations have begun. */
    private void beginTogether() {
        primary.admin(Document.parse("{fsync: 1, lock: true}"));
        try {
            begin(secondary, "cards");
            begin(secondary, "report");
            Await.until(
                    "both to begin",
                    () -> CopyOperation.on(connector.direct(secondary.address()), "shop")
                                    .size()
                            == 2);
        } finally {
            primary.admin(new Document("fsyncUnlock", 1));
        }
        Await.until("their collections", () -> working().size() == 2);
    }

    /** Returns its working collection. */
    private String writeOut(Node member, String target) {
        List<String> before = working();
        begin(member, target);
        Await.until("its collection", () -> working().size() > before.size());
        return working().stream()
                .filter(name -> !before.contains(name))
                .findAny()
                .orElseThrow();
    }

    private void begin(Node member, String target) {
        // A new name each time, since a secondary that lags would see the last output replace its target.
        Document command = Document.parse(
                "{aggregate: 'orders', cursor: {}, pipeline: [{$out: '%s-%s'}]}".formatted(target, UUID.randomUUID()));
        running.add(CompletableFuture.runAsync(
                () -> member.client().getDatabase("shop").runCommand(command, ReadPreference.nearest()),
                Thread::startVirtualThread));
    }

    private String targetOf(String working) {
        return Stream.of("cards", "report")
                .filter(target -> endsIn(target, working, destinations()))
                .collect(Collectors.joining(" or "));
    }

    private static Destinations destinations() {
        return new ServerDestinations(() -> connector.direct(primary.address()), connector::direct, new SystemClock());
    }

    private static boolean endsIn(String target, String working, Destinations destinations) {
        return destinations.endsAmong(
                name -> name.startsWith("shop." + target), "shop." + working, UUID.randomUUID(), ClusterTime.MIN);
    }

    private static List<String> working() {
        return shop().listCollectionNames().into(new ArrayList<>()).stream()
                .filter(name -> name.startsWith("tmp.agg_out."))
                .toList();
    }

    private static void set(Node member, String failPoint, String mode) {
        member.admin(new Document("configureFailPoint", failPoint).append("mode", mode));
    }

    private static MongoDatabase shop() {
        return primary.client().getDatabase("shop");
    }
}
