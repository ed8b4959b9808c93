package cutline.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A standby and its source, each one member that demands logins. */
@Timeout(900)
class StandbyUsersIT {

    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aPromotionFinishesAndReportsToALoginThatItRemoves() {
        Sandbox source = LAB.sandbox(ClusterSpec.replicaSet().members(1));
        Sandbox target = LAB.sandbox(ClusterSpec.replicaSet().members(1).prefix("spare-"));
        source.init();
        source.cli().json("backup");
        target.cluster().setAgentsLevel(Access.STANDBY);
        target.cluster().admin(Document.parse("{createUser: 'visitor', pwd: 'secret', roles: ['root']}"));
        String visitor = "mongodb://visitor:secret@"
                + target.cluster().config().primary().address();
        StandingBy standby = new StandingBy(target);
        standby.follow(source.store());

        assertThat(target.cli().json("promote", "--latest", "--users", "--dry-run"))
                .containsKeys("time", "sourceIsLogging");
        assertThat(standby.await("a ready standby", StandbyStatus::isReady)
                        .state()
                        .attempt())
                .isNull();

        String endpoint = target.store().endpoint();
        assertThat(target.cli()
                        .run("promote", "--latest", "--yes", "--cluster", visitor, "--store", "file:///dev/null/none")
                        .err())
                .contains("nothing was promoted");
        try (MongoClient root = MongoClients.create(visitor)) {
            root.getDatabase("own").createCollection("notes");
            assertThat(target.cli()
                            .run(
                                    "promote",
                                    "--latest",
                                    "--yes",
                                    "--cluster",
                                    visitor,
                                    "--store",
                                    target.store().url() + "-unused",
                                    "--endpoint",
                                    endpoint)
                            .err())
                    .contains("has created own.notes");
            root.getDatabase("own").drop();
        }

        assertThat(target.cli()
                        .run(
                                "promote",
                                "--latest",
                                "--users",
                                "--yes",
                                "--cluster",
                                visitor,
                                "--store",
                                target.store().url(),
                                "--endpoint",
                                endpoint)
                        .succeeded()
                        .out())
                .containsPattern("the promotion of standby \\S+ is done");
        assertThat(target.cli().run("status", "--cluster", visitor).status()).isNotZero();
        Await.until(
                "its own first backup", () -> target.cli().run("events").out().contains("backup is done"));
    }

    /** The {@code init} stands for a {@code promote --store} that was killed after it had saved its store. */
    @Test
    void aPromotionMayNameAnotherStoreThanAnInterruptedOne() {
        Sandbox source = LAB.sandbox(ClusterSpec.replicaSet().members(1).withoutLogins());
        Sandbox target =
                LAB.sandbox(ClusterSpec.replicaSet().members(1).prefix("spare-").withoutLogins());
        source.init();
        source.cli().json("backup");
        StandingBy standby = new StandingBy(target);
        standby.follow(source.store());
        standby.awaitReady(new Judge(source.cluster().client()).time());
        String endpoint = target.store().endpoint();
        Verify.verify(target.cli()
                        .run("init", "--store", target.store().url() + "-first", "--endpoint", endpoint)
                        .status()
                == 0);

        assertThat(target.cli()
                        .run(
                                "promote",
                                "--latest",
                                "--yes",
                                "--store",
                                target.store().url(),
                                "--endpoint",
                                endpoint)
                        .status())
                .isZero();
    }
}
