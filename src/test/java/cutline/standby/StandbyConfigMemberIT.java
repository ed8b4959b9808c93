package cutline.standby;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StandbyConfigMemberIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    /** So many routing tables that some read goes to each member. */
    private static final int COLLECTIONS = 16;

    @Test
    void oneThatIsCutOffHoldsUpNoPromotionAndServesAgainOnceItIsBack() {
        Sandbox source = LAB.sandbox(ClusterSpec.sharded(1).members(1).withoutLogins());
        Sandbox target = LAB.sandbox(
                ClusterSpec.sharded(1).prefix("spare-").withoutLogins().testCommands());
        for (int number = 0; number < COLLECTIONS; number++) {
            source.cluster().admin(Document.parse("{shardCollection: 'shop.c%d', key: {_id: 1}}".formatted(number)));
        }
        source.init();
        source.cli().json("backup");
        Snapshot expected = new Judge(source.cluster().client()).now();
        StandingBy standby = new StandingBy(target);
        standby.follow(source.store());
        standby.awaitReady(expected.time());
        Node member = target.cluster().config().secondaries().getFirst();

        cutOff(member, "alwaysOn");
        try {
            assertThat(CompletableFuture.runAsync(() -> standby.promote(expected)))
                    .succeedsWithin(Duration.ofMinutes(2));
            Await.until("its maintenance", () -> !member.isSecondary());
        } finally {
            cutOff(member, "off");
        }

        Await.until("the agents to end that", member::isSecondary);
        standby.assertHolds(expected);
    }

    /** It neither replicates nor answers its peers, and still takes reads. */
    private static void cutOff(Node member, String mode) {
        member.admin(new Document("configureFailPoint", "stopReplProducer").append("mode", mode));
        member.admin(Document.parse("""
                {configureFailPoint: 'failCommand', mode: '%s',
                 data: {failCommands: ['replSetHeartbeat'], failInternalCommands: true, closeConnection: true}}""".formatted(mode)));
    }
}
