package cutline.restore.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.Membership;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.control.LateMember;
import cutline.control.Lease;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Silence;
import cutline.job.HeldLease;
import cutline.job.LogReceipt;
import cutline.job.LogReceiptWriter;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** How a leader learns that the present is stored. */
class TargetArchiveTest {
    private static final Group CONFIG = new Group("c", "config", Group.CONFIG_SHARD, Group.Role.CONFIG);
    private static final List<Group> SHARDS = IntStream.range(0, 6)
            .mapToObj(number -> new Group("s" + number, "shard" + number, "shard" + number, Group.Role.SHARD))
            .toList();
    private static final Predicate<Group> ALL_BUT_ONE = Predicate.not(SHARDS.getLast()::equals);

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private final Map<Group, ModelGroup> groups = new LinkedHashMap<>();
    private final Map<Group, LogReceiptWriter> writers = new LinkedHashMap<>();
    private final HeldLease leader = claim("r1", CONFIG);

    @Test
    void withEveryReceiptItReadsNoGroupFromTheStore() {
        backUp(_ -> true);
        ClusterTime cut = logAndVouch(_ -> true, _ -> true);
        store.resetCounts();

        assertThat(isStored(cut)).isTrue();
        assertThat(store.requests())
                .as("for the ledger, the withdrawals and their spare")
                .isEqualTo(4);
    }

    @Test
    void withOneMissingTheStoreAnswers() {
        backUp(_ -> true);
        ClusterTime cut = logAndVouch(_ -> true, ALL_BUT_ONE);
        store.resetCounts();

        assertThat(isStored(cut)).isTrue();
        assertThat(store.requests()).isGreaterThan(SHARDS.size());
    }

    @Test
    void aReceiptForAnEarlierCutProvesNothing() {
        backUp(_ -> true);
        logAndVouch(_ -> true, _ -> true);
        ClusterTime cut = logAndVouch(ALL_BUT_ONE, _ -> true);

        assertThatThrownBy(() -> isStored(cut)).hasMessageContaining("has not reached the present");
    }

    @Test
    void norDoesALogWithNoImage() {
        backUp(ALL_BUT_ONE);

        assertThat(isStored(logAndVouch(_ -> true, _ -> true))).isFalse();
    }

    @Test
    void norOneWhoseShardHasJoinedAgainUnnoticed() {
        backUp(_ -> true);
        ModelGroup config = groups.get(CONFIG);
        ClusterTime left = config.now().next();
        String name = SHARDS.getLast().shard();
        config.setShards(List.of(
                new Membership(name, ClusterTime.MIN, left), new Membership(name, left.next(), ClusterTime.MAX)));

        assertThat(isStored(logAndVouch(_ -> true, ALL_BUT_ONE))).isFalse();
    }

    @Test
    void receiptsGoWhenTheRestoreHasEnded() {
        backUp(_ -> true);
        ClusterTime cut = logAndVouch(_ -> true, _ -> true);

        writers.values().forEach(writer -> writer.step(null, cut));

        assertThat(control.leases().of(Lease.LOG))
                .hasSize(groups.size())
                .allMatch(row -> row.value()
                        .saved(LogReceipt.class)
                        .orElseThrow()
                        .epochs()
                        .isEmpty());
    }

    @Test
    void whatWasOfferedWhileALeaderWasPausedStaysOnOffer() {
        backUp(_ -> true);
        ClusterTime paused = logAndVouch(_ -> true, _ -> false);
        ClusterTime offered = logAndVouch(_ -> true, _ -> false);

        new TargetArchive(control, Optional.of(archive), clock).beginDirtySpan("r1", Scope.EVERYTHING, paused, () -> {
            // The log's holder may be the first to tell the store.
            new DirtySpans(control).copyTo(archive.ledger());
            return offered;
        });
        ClusterTime mixed = logAndVouch(_ -> true, _ -> false);

        assertThat(archive.view().window().contains(offered)).isTrue();
        assertThat(archive.view().window().contains(mixed)).isFalse();
    }

    @Test
    void aCancelledRestoreKeepsItsTimeForAMemberThatItHasLeft() {
        backUp(_ -> true);
        ClusterTime time = groups.get(CONFIG).now();
        Request request =
                Request.toLoad(time, null, Scope.EVERYTHING, List.of()).by(Request.Method.FILES);
        LateMember late = new LateMember(
                "r1", SHARDS.getFirst(), "db3", time, time, LateMember.Step.BUILDING, null, Duration.ZERO);
        archive.ledger().pin("r1", time);
        control.lateMembers(late.group()).put(late.name(), late);

        new TargetArchive(control, Optional.of(archive), clock)
                .publish(State.begin("r1", request, new Placement(List.of(), List.of()), null)
                        .cancelled("by ann"));

        assertThat(archive.ledger().read().pins())
                .extracting(pin -> pin.operation())
                .containsExactly(late.pin());
    }

    private void backUp(Predicate<Group> copied) {
        add(CONFIG)
                .setShards(SHARDS.stream()
                        .map(shard -> new Membership(shard.shard(), ClusterTime.MIN, ClusterTime.MAX))
                        .toList());
        SHARDS.forEach(this::add);
        groups.get(CONFIG)
                .done(
                        "first",
                        groups.keySet().stream()
                                .filter(copied)
                                .map(group -> groups.get(group).copy("first", 1))
                                .toArray(Base[]::new));
    }

    private ModelGroup add(Group group) {
        writers.put(group, new LogReceiptWriter(archive, claim(Lease.LOG, group)));
        return groups.computeIfAbsent(group, _ -> new ModelGroup(archive, group, new Random(1), 1));
    }

    private ClusterTime logAndVouch(Predicate<Group> logging, Predicate<Group> vouching) {
        groups.keySet().stream()
                .filter(logging)
                .forEach(group -> groups.get(group).advance(2, 1));
        ClusterTime cut = groups.get(CONFIG).now();
        Operation restore = new Operation("r1", Operation.Kind.RESTORE, "a test", clock.now(), new BsonDocument(), cut);
        groups.keySet().stream()
                .filter(vouching)
                .forEach(group ->
                        writers.get(group).step(restore, groups.get(group).now()));
        return cut;
    }

    private boolean isStored(ClusterTime time) {
        Request request = new Request(
                ClusterTime.MIN,
                null,
                Scope.EVERYTHING,
                Request.Method.FILES,
                List.of(),
                false,
                false,
                false,
                List.of());
        TargetArchive history = new TargetArchive(control, Optional.of(archive), clock);
        return new WayBack(Reflection.newProxy(Target.class, (_, _, _) -> null), () -> history, leader)
                .awaitLogged(State.begin("r1", request, Placement.NONE, null), time)
                .isPresent();
    }

    private HeldLease claim(String job, Group group) {
        return new HeldLease(
                control,
                clock,
                control.leases().claim(job, group, "host", "run").orElseThrow());
    }
}
