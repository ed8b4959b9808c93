package cutline.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoClient;
import cutline.base.ClusterTime;
import cutline.kit.ExpectedFailure;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StandbyNamesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    @ExpectedFailure("A standby's shard stops at a database that is made again in another letter case")
    void itFollowsADatabaseThatComesBackInAnotherCase() {
        Sandbox source = LAB.sandbox(ClusterSpec.replicaSet().members(1).withoutLogins());
        MongoClient client = source.cluster().client();
        client.getDatabase("Reports").getCollection("daily").insertOne(new Document());
        source.init();
        source.cli().json("backup");
        StandingBy standby = new StandingBy(
                LAB.sandbox(ClusterSpec.replicaSet().members(1).withoutLogins().prefix("spare-")));
        standby.follow(source.store());
        standby.awaitReady(new Judge(client).time());

        client.getDatabase("Reports").drop();
        client.getDatabase("reports").getCollection("daily").insertOne(new Document());
        ClusterTime time = ClusterTime.of(new Judge(client).time());

        StandbyStatus status = standby.await(
                "it to get there or stop",
                seen -> seen.shards().getFirst().trouble() != null
                        || seen.time().filter(time::isBefore).isPresent());
        assertThat(status.shards().getFirst().trouble()).isNull();
    }
}
