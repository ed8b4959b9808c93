package cutline.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.Outcome;
import cutline.backup.MajorityWatch.Watched;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.FailedAttempts;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.job.HeldLease;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import cutline.store.StoreCheck;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup that cannot finish ends and frees the lock, and one that can is left alone. */
class BackupEndingTest {
    private static final String ID = "b1";
    private static final Group CONFIG = new Group("c", "cfg", Group.CONFIG_SHARD, Group.Role.CONFIG);
    private static final Group SHARD = new Group("s", "one", "one", Group.Role.SHARD);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(5);

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final Archive archive = new Archive(new MemoryStore());
    private final AbandonedBackups abandoned = new AbandonedBackups(control);
    private final Operation backup = Backups.operation(ID, "ann", clock.now(), new BackupRequest(true, 0));
    private final Outcome cancelled = Outcome.cancelledBy(ID, "ann", clock.now());

    @BeforeEach
    void start() {
        control.settings()
                .put(
                        Rows.ONLY,
                        new Settings(new StoreAddress("bucket", "", null), null, Duration.ofDays(7), true, null));
        Backups.start(control, backup);
    }

    @Test
    void aShardThatOnlyReachesTheStoreFailsIt() {
        watchShardThatDoesNotAnswer(() -> {});

        assertThat(control.operations().result(ID).orElseThrow().reason()).contains("one", "nobody has worked");
    }

    @Test
    void aWatcherThatAloneCannotReachTheShardDoesNot() {
        HeldLease part = claim(SHARD);

        watchShardThatDoesNotAnswer(part::renew);

        assertThat(control.operations().isRunning(ID)).isTrue();
    }

    @Test
    void norDoesOneThatAloneCannotReachAGroupWhoseLogStandsStill() {
        MajorityWatch cutOff = new MajorityWatch(ID, control, archive, clock);
        MajorityWatch other = new MajorityWatch(ID, control, archive, clock);

        lookFor(Duration.ofMinutes(5), () -> {
            cutOff.look(config(Optional.of("does not answer")));
            other.look(config(Optional.empty()));
        });

        assertThat(control.operations().isRunning(ID)).isTrue();
    }

    @Test
    void aGroupThatNoWatcherReachesFailsItInTimeAndNothingIsLeftBehind() {
        List<MajorityWatch> watches =
                List.of(new MajorityWatch(ID, control, archive, clock), new MajorityWatch(ID, control, archive, clock));

        lookFor(
                MajorityWatch.LOST_AFTER.plus(LOOK_EVERY),
                () -> watches.forEach(watch -> watch.look(config(Optional.of("does not answer")))));
        watches.forEach(MajorityWatch::close);

        assertThat(control.operations().result(ID).orElseThrow().reason()).contains("cfg", "stood still for 35 s");
        assertThat(archive.store().list(StoreCheck.FOLDER)).isEmpty();
    }

    @Test
    void leadersThatDieWhileAShardCopiesAreNeverTooMany() {
        HeldLease part = claim(SHARD);
        for (int death = 0; death < 2 * FailedAttempts.MOST; death++) {
            HeldLease leader = claim(CONFIG);
            assertThat(leader.lease().failedAttempts().count()).isLessThan(FailedAttempts.MOST);
            Iterator<Integer> looks = List.of(1, 2, 3).iterator();
            Source source = Reflection.newProxy(Source.class, (_, _, _) -> {
                part.report(part.lease().progress().bytesDone() + looks.next(), Long.MAX_VALUE);
                part.renew();
                return List.of(SHARD.shard());
            });
            Cut cut = new Cut(new BackupJob(backup, source, control, archive, clock), leader);

            assertThatThrownBy(cut::attempt).isInstanceOf(NoSuchElementException.class);
            clock.sleep(Duration.ofMinutes(1));
        }
    }

    @Test
    void withoutTheStoreItIsFailedForGoodAndTheStoreIsToldLater() {
        assertThat(abandoned.abandon(cancelled)).map(Result::done).contains(false);

        assertThat(control.operations().running()).isEmpty();
        assertThat(control.operations().publishCut(ID, ClusterTime.MAX)).isFalse();
        abandoned.settle(_ -> archive);
        assertThat(archive.outcome(ID)).contains(cancelled);
    }

    @Test
    void onceItHasACutOnlyTheStoreSaysHowItEnded() {
        control.operations().publishCut(ID, ClusterTime.MAX);
        archive.decide(new Outcome(ID, ClusterTime.MAX, null, clock.now(), false, 0, 0, 0, List.of()));

        assertThat(abandoned.abandon(cancelled)).isEmpty();

        assertThat(control.operations().running()).isEmpty();
        abandoned.settle(_ -> archive);
        assertThat(control.operations().result(ID)).map(Result::done).contains(true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"bucket", "copy"})
    void andSoItDoesAtANewEndpointOrInACopy(String bucket) {
        control.operations().publishCut(ID, ClusterTime.MAX);
        archive.decide(new Outcome(ID, ClusterTime.MAX, null, clock.now(), false, 0, 0, 0, List.of()));
        abandoned.abandon(cancelled);
        StoreAddress moved = new StoreAddress(bucket, "", "http://127.0.0.1:1");
        control.settings().put(Rows.ONLY, new Settings(moved, null, Duration.ofDays(7), true, null));

        abandoned.settle(Map.of(moved, archive)::get);

        assertThat(control.operations().result(ID)).map(Result::done).contains(true);
    }

    @Test
    void oneThatNobodyCanLeadEndsAfterHalfAnHour() {
        LeaderWatch watch = new LeaderWatch(control, clock);
        while (control.operations().isRunning(ID) && clock.uptime().toHours() < 1) {
            watch.look(control.controlSnapshot(CONFIG));
            clock.sleep(LOOK_EVERY);
        }

        assertThat(clock.uptime().toMinutes()).isEqualTo(30);
        assertThat(control.operations().result(ID)).map(Result::done).contains(false);
    }

    private void watchShardThatDoesNotAnswer(Runnable meanwhile) {
        ModelGroup log = new ModelGroup(archive, SHARD, new Random(1), 10);
        MajorityWatch watch = new MajorityWatch(ID, control, archive, clock);
        Watched shard = new Watched(SHARD.name(), Optional.of(SHARD.shard()), () -> Optional.of("does not answer"));
        lookFor(Duration.ofSeconds(75), () -> {
            log.advance(1, 1);
            meanwhile.run();
            watch.look(List.of(shard));
        });
    }

    private void lookFor(Duration length, Runnable look) {
        while (clock.uptime().compareTo(length) < 0) {
            look.run();
            clock.sleep(LOOK_EVERY);
        }
    }

    private static List<Watched> config(Optional<String> trouble) {
        return List.of(new Watched(CONFIG.name(), Optional.empty(), () -> trouble));
    }

    private HeldLease claim(Group group) {
        return new HeldLease(
                control, clock, control.leases().claim(ID, group, "host", "run").orElseThrow());
    }
}
