package cutline.fault;

import static cutline.fault.Drill.OTHER_SHARD;
import static cutline.fault.Drill.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.control.Holder;
import cutline.control.Lease;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Node;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LaggingShardIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration LAG = Duration.ofSeconds(30);
    private static Drill drill;

    @BeforeAll
    static void start() throws Exception {
        drill = Drill.start(LAB);
        drill.cli().json("backup");
    }

    /** After a failure, every later test would otherwise wait out its limits. */
    @AfterEach
    void resumeReplication() {
        for (Node member : drill.cluster.group(SHARD).members()) {
            Drill.startReplication(member);
            pauseApplying(member, "off");
        }
    }

    @Test
    void aLaggingMajorityDelaysOnlyTheLastStep() {
        List<Node> secondaries = drill.cluster.group(SHARD).secondaries();
        secondaries.forEach(Drill::stopReplication);
        Instant stopped = Instant.now();
        String backup = drill.startBackup("--full");
        for (String group : List.of(SHARD, OTHER_SHARD)) {
            Await.until(
                    group + "'s copy",
                    () -> drill.lease(backup, group)
                            .filter(lease -> lease.state() == Lease.State.DONE
                                    || (group.equals(SHARD) && awaitsOnlyItsLog(lease)))
                            .isPresent());
        }
        Instant copied = Instant.now();
        Drill.sleepUntil(stopped.plus(LAG));

        Document status = drill.cli().json("status");
        assertThat(status.get("operation", Document.class).getString("doing"))
                .contains(SHARD)
                .doesNotContain(OTHER_SHARD);
        assertThat(status.getList("groups", Document.class))
                .filteredOn(group -> group.get("lagSeconds", Number.class).longValue() >= LAG.toSeconds() - 2)
                .map(group -> group.getString("name"))
                .containsExactly(SHARD);
        assertThat(drill.store.exchanges())
                .as("the copies have gone quiet")
                .noneMatch(exchange -> exchange.call().isPut()
                        && exchange.call().target().contains(backup)
                        && exchange.call().arrived().isAfter(copied));

        secondaries.forEach(Drill::startReplication);
        drill.cluster
                .group(SHARD)
                .primary()
                .admin(Document.parse("{appendOplogNote: 1, data: {}, writeConcern: {w: 'majority'}}"));
        Instant caughtUp = Instant.now();
        Await.until("the backup's end", () -> drill.hasEnded(backup));
        Drill.report(
                "ms from catching up to done",
                Duration.between(caughtUp, Instant.now()).toMillis());
        drill.requireExact(backup);
    }

    @Test
    void aBackupEndsWhileTheLogHoldersOwnMemberLags() {
        Node laggard = drill.member(drill.holder(Lease.LOG, SHARD));
        if (laggard.isPrimary()) {
            laggard = drill.cluster.group(SHARD).secondaries().getFirst();
        }
        Drill.stopReplication(laggard);
        Instant stopped = Instant.now();
        String backup = drill.startBackup("--full");

        assertThat(drill.await(backup).getString("state")).isEqualTo("done");
        Drill.report(
                "ms for a backup begun as a secondary stops",
                Duration.between(stopped, Instant.now()).toMillis());
        Drill.startReplication(laggard);
        drill.requireExact(backup);
    }

    @Test
    void theLogKeepsUpWhileEverySecondaryAcknowledgesWritesThatItHasNotApplied() {
        Holder holder = logHolderBesideASecondary();
        List<Node> secondaries = drill.cluster.group(SHARD).secondaries();
        secondaries.forEach(member -> pauseApplying(member, "alwaysOn"));
        Drill.sleepUntil(Instant.now().plusSeconds(2));
        Snapshot unapplied = drill.judge.now();

        drill.sandbox.awaitRestorable(ClusterTime.of(unapplied.time()));
        assertThat(drill.holder(Lease.LOG, SHARD)).isEqualTo(holder);
        secondaries.forEach(member -> pauseApplying(member, "off"));
        drill.requireExact(unapplied);
    }

    /** The image is whole. Its time is ahead of the log if the log's member had not heard of the last commit when it stopped. */
    private static boolean awaitsOnlyItsLog(Lease lease) {
        return lease.progress().note().startsWith("waiting for the log of");
    }

    private static Holder logHolderBesideASecondary() {
        Holder holder = drill.holder(Lease.LOG, SHARD);
        if (!drill.member(holder).isPrimary()) {
            return holder;
        }
        drill.agent(holder).stop();
        Holder next = drill.holderAfter(Lease.LOG, SHARD, holder.token());
        drill.agent(holder).start();
        return next;
    }

    private static void pauseApplying(Node member, String mode) {
        member.admin(new Document("configureFailPoint", "pauseBatchApplicationBeforeCompletion").append("mode", mode));
    }
}
