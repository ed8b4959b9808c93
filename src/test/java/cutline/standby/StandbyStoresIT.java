package cutline.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.store.Azurite;
import cutline.store.GoogleStandIn;
import cutline.store.Scheme;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replica set of three follows each other kind of store, while its primaries roll back. */
@Timeout(900)
@Tag("soak")
class StandbyStoresIT {

    @RegisterExtension
    static final Lab LAB = new Lab();

    private Sandbox source;
    private Sandbox target;

    @ParameterizedTest
    @EnumSource(names = {"FILE", "AZURE", "GOOGLE"})
    void itsPromotionIsExact(Scheme kind) throws IOException {
        source = LAB.sandbox(ClusterSpec.replicaSet().members(1).withoutLogins());
        target = LAB.sandbox(ClusterSpec.replicaSet()
                .prefix("spare-")
                .withoutLogins()
                .testCommands()
                .electionTimeout(Duration.ofSeconds(5)));
        String[] store = switch (kind) {
            case AZURE ->
                new String[] {
                    Azurite.CONTAINER,
                    "--endpoint",
                    LAB.closing(new Azurite(LAB.newFolder())).endpoint()
                };
            case GOOGLE ->
                new String[] {
                    GoogleStandIn.BUCKET,
                    "--endpoint",
                    LAB.closing(new GoogleStandIn()).endpoint()
                };
            default -> new String[] {"file://" + LAB.newFolder()};
        };
        counters()
                .insertMany(IntStream.range(0, 3000)
                        .mapToObj(i -> new Document("_id", i))
                        .toList());
        source.cli()
                .json(ObjectArrays.concat(new String[] {"init", "--schedule", "off", "--store"}, store, String.class));
        source.cli().json("backup");
        target.cli().json(ObjectArrays.concat(new String[] {"standby", "--yes", "--from"}, store, String.class));
        StandingBy standby = new StandingBy(target);
        standby.awaitReady(write(1).time());

        Node first = cutOffPrimary();
        Snapshot wanted = write(2);
        source.awaitRestorable(ClusterTime.of(wanted.time()));
        rollBack(first);
        standby.awaitReady(write(3).time());

        Cli.Running promotion = standby.startPromotion(wanted.time());
        Await.until("the promotion", () -> standby.events().contains("the standby is moving"));
        rollBack(cutOffPrimary());
        promotion.await().succeeded();
        standby.assertHolds(wanted);
        assertThat(standby.events()).doesNotContain("loaded anew");
    }

    private Snapshot write(int round) {
        counters().updateMany(Filters.empty(), Updates.push("rounds", round));
        counters().deleteOne(Filters.eq(round));
        return new Judge(source.cluster().client()).now();
    }

    private Node cutOffPrimary() {
        Node primary = target.cluster().config().primary();
        stopFetching(primary, "alwaysOn");
        return primary;
    }

    private void rollBack(Node primary) {
        primary.kill();
        stopFetching(primary, "off");
        target.cluster().config().primary();
        primary.start();
        target.cluster().config().awaitHealthy();
    }

    private void stopFetching(Node primary, String mode) {
        target.cluster().members().stream()
                .filter(member -> !member.equals(primary))
                .forEach(member ->
                        member.admin(new Document("configureFailPoint", "stopReplProducer").append("mode", mode)));
    }

    private MongoCollection<Document> counters() {
        return source.cluster().client().getDatabase("hall").getCollection("counters");
    }
}
