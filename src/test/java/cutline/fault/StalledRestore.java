package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import cutline.control.Holder;
import cutline.fault.FailPoints.Trap;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.bson.conversions.Bson;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A restore's holder is stopped for at least 40 s, and a command that it had sent reaches the server 40 s late. */
abstract class StalledRestore {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration STALL = Duration.ofSeconds(40);
    private static final Duration TIME_TO_DO_HARM = Duration.ofSeconds(4);

    private static RestoreDrill restores;
    private static Drill drill;

    private final String method;
    private final String workersWrite;

    private record Stalled(Child agent, Instant since) {
        void wake() {
            Drill.sleepUntil(since.plus(STALL));
            agent.resume();
        }
    }

    StalledRestore(String method, String workersWrite) {
        this.method = method;
        this.workersWrite = workersWrite;
    }

    @BeforeAll
    static void start() throws Exception {
        restores = new RestoreDrill(LAB);
        drill = restores.drill;
    }

    @Test
    void aWorkerThatWakesAfterTheEndUndoesNoNewWrite() {
        wakeAfterTheEnd(Drill.SHARD, drill.cluster.group(Drill.SHARD).primary(), workersWrite);
    }

    @Test
    void aLeadersLateRenameUndoesNoNewWrite() {
        wakeAfterTheEnd(Drill.CONFIG, restores.router(), "renameCollection");
    }

    @Test
    void aLeadersLateWriteBlockIsLifted() {
        wakeAfterTheEnd(Drill.CONFIG, restores.router(), "setUserWriteBlockMode");
    }

    @Test
    void aWorkerAndALeaderThatWakeBesideTheirSuccessorsDoNoHarm() {
        restores.wreck();
        Trap write = FailPoints.delayNext(drill.cluster.group(Drill.SHARD).primary(), workersWrite, STALL);
        // The successors get this far, and are still here when the others wake.
        FailPoints.delayNext(restores.router(), "renameCollection", STALL);
        String restore = restores.start(method);
        write.awaitHit();
        Stalled leader = stall(restore, Drill.CONFIG);
        Stalled worker = stall(restore, Drill.SHARD);
        leader.wake();
        worker.wake();

        assertThat(drill.hasEnded(restore)).isFalse();
        restores.requireExact(restore);
    }

    @Test
    void aPrimaryThatFreezesInMidWriteIsLeftBehind() {
        restores.wreck();
        ReplicaSet shard = drill.cluster.group(Drill.SHARD);
        Node primary = shard.primary();
        List<Node> survivors = drill.cluster.members().stream()
                .filter(member -> !member.equals(primary))
                .toList();
        Trap write = FailPoints.delayNext(primary, workersWrite, TIME_TO_DO_HARM);
        String restore = restores.start(method);
        write.awaitHit();
        primary.pause();
        Instant frozen = Instant.now();
        try {
            Await.until(
                    "the end of " + restore, () -> drill.hasEnded(restore) || waitsOnlyForMongoDb(restore, survivors));
            Drill.report(
                    drill.hasEnded(restore) ? "ended after ms" : "held up by a prepared transaction after ms",
                    Duration.between(frozen, Instant.now()).toMillis());
        } finally {
            primary.resume();
        }
        Await.until("the old primary to step down", primary::isSecondary);
        shard.awaitHealthy();

        restores.requireExact(restore);
    }

    /**
     * MongoDB may send a client's commit to the frozen process and wait for it for ever. That transaction stays prepared,
     * so no later time exists to switch at. A load must still have done all of its filling without the frozen primary.
     */
    private static boolean waitsOnlyForMongoDb(String restore, List<Node> survivors) {
        Bson stuck = Filters.and(
                Filters.eq("state", "prepared"),
                Filters.lt("lastWriteDate", Instant.now().minus(STALL)));
        return drill.lease(restore, Drill.CONFIG)
                        .map(leader -> leader.progress().note())
                        .filter(note -> note.contains("reach the present") || note.contains("a prepared transaction"))
                        .isPresent()
                && survivors.stream()
                        .anyMatch(member -> member.client()
                                        .getDatabase("config")
                                        .getCollection("transactions")
                                        .countDocuments(stuck)
                                > 0);
    }

    private void wakeAfterTheEnd(String group, Node server, String lateCommand) {
        restores.wreck();
        Trap late = FailPoints.delayNext(server, lateCommand, STALL);
        String restore = restores.start(method);
        late.awaitHit();
        Stalled holder = stall(restore, group);
        Snapshot later;
        try {
            restores.requireExact(restore);
            later = restores.moveOn();
            Drill.report(
                    "moved on after ms",
                    Duration.between(holder.since(), Instant.now()).toMillis());
        } finally {
            holder.wake();
        }
        FailPoints.clear(server);
        Drill.sleepUntil(Instant.now().plus(TIME_TO_DO_HARM));

        assertThat(drill.judge.compare(later)).isEmpty();
        restores.awaitWritable();
        drill.resumeWrites();
    }

    private static Stalled stall(String restore, String group) {
        Holder holder = drill.holder(restore, group);
        Stalled stalled = new Stalled(drill.agent(holder), Instant.now());
        stalled.agent().pause();
        drill.successor(restore, group, holder, stalled.since());
        return stalled;
    }
}
