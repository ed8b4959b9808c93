package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.mongodb.ConnectionString;
import com.mongodb.ReadPreference;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoDatabase;
import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.cli.ExitStatus;
import cutline.control.BuildChecks;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.mongo.Cluster;
import cutline.past.FillSums;
import cutline.store.ObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A shard of three members, whose rebuild is cancelled, loses its agents, and does without one member. */
class RebuildFaultsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void faultsOnlyDelayIt() {
        Disaster site = Disaster.in(
                LAB,
                ClusterSpec.sharded(1)
                        .withoutLogins()
                        .mongodArguments(
                                "--directoryperdb",
                                "--wiredTigerDirectoryForIndexes",
                                "--wiredTigerCollectionBlockCompressor=zstd"));
        site.spread("shop.legs");
        site.sandbox().cli().json("backup");
        Snapshot logged = new Judge(site.cluster().client()).now();
        site.sandbox().awaitRestorable(ClusterTime.of(logged.time()));
        List<Node> members = site.lost().members();

        site.stopLogging();
        site.collection("shop.legs").withWriteConcern(WriteConcern.W3).insertOne(new Document("k", 1));
        members.subList(0, 2).forEach(Node::wipe);
        Await.until(
                "the survivor to be refused",
                () -> site.rebuild("--dry-run").err().contains("newer data"));
        site.lose();

        members.subList(0, 2).forEach(site::startEmpty);
        String cancelled = site.rebuild("--yes", "--no-wait").succeeded().json().getString("id");
        Await.until("a build", () -> Files.exists(seedFolder(members.getFirst())));
        site.sandbox().agent(members.getFirst()).kill();
        assertThat(site.cli().run("backup").status()).isEqualTo(ExitStatus.REFUSED);
        site.cli().json("cancel", cancelled);
        Await.until("the build to be discarded", () -> Files.notExists(seedFolder(members.get(1))));

        site.startAgent(members.getFirst());
        String id = site.rebuild("--yes", "--no-wait").succeeded().json().getString("id");
        Await.until("a build", () -> Files.exists(seedFolder(members.get(1))));
        site.sandbox().agent(members.get(1)).kill();
        members.get(1).restart();
        site.cluster()
                .config()
                .members()
                .forEach(member -> site.sandbox().startAgent(member, AgentSpec.beside(member)));
        site.startAgent(members.get(1));
        Await.until(
                "a member to be stopped",
                () -> members.getFirst().process().log().contains("Terminating via shutdown command"));
        site.startAgent(members.getFirst());

        Document result = site.cli().json("wait", id);
        assertThat(result.getString("reason")).contains(members.getLast().address() + " took no files");
        assertThat(result.getList("torn", Document.class)).isEmpty();
        assertThat(site.cli().json("explain", id).getList("phases", Document.class))
                .map(phase -> phase.getString("name"))
                .contains("building", "restarting");
        aSecondFoldIsDueAndAgrees(site, id);
        site.startEmpty(members.getLast());
        site.lost().awaitHealthy();
        Await.until(
                "the router to reach it",
                () -> new Judge(site.cluster().client()).compare(logged).isEmpty());
        for (Node member : members) {
            MongoDatabase shop = member.client().getDatabase("shop");
            assertThat(shop.runCommand(Document.parse("{validate: 'legs'}"), ReadPreference.nearest()))
                    .containsEntry("valid", true)
                    .containsEntry("nrecords", Disaster.KEYS_A_SHARD);
            Await.until("the seed to be deleted", () -> Files.notExists(seedFolder(member)));
        }
        site.requireHistoryGoesOn();
    }

    /** The agents would begin theirs after a minute. */
    private static void aSecondFoldIsDueAndAgrees(Disaster site, String id) {
        try (Cluster cluster =
                        Cluster.connect(new ConnectionString(site.cluster().uri()));
                ObjectStore store = cutline.store.server.LocalStore.connect(
                        site.sandbox().store().endpoint(), LocalStore.PREFIX)) {
            RebuildRows rows = new RebuildRows(cluster.control(), id);
            BuildChecks checks = new BuildChecks(cluster.control());
            List<BuildChecks.Built> built = rows.built().value().orElseThrow().collections();
            assertThat(checks.openOf(rows.plan().value().orElseThrow().shard())).hasSize(1);
            assertThat(FillSums.fold(Lists.transform(built, BuildChecks.Built::fill), new Archive(store), 1)
                            .values())
                    .containsExactly(Iterables.getOnlyElement(built).sum());
        }
    }

    private static Path seedFolder(Node member) {
        return member.dataFolder().resolve("cutline.seed");
    }
}
