package cutline.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.LedgerState;
import cutline.archive.Membership;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.image.ImageRequest;
import cutline.job.HeldLease;
import cutline.job.JobAttempt;
import cutline.kit.ExpectedFailure;
import cutline.retention.DeletePace;
import cutline.retention.ExpiryRule;
import cutline.retention.Sweep;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard leaves, and its agents never end its log. */
class DepartedShardTest {
    private static final String ID = "b1";
    private static final Group CONFIG = new Group("c", "config", "config", Group.Role.CONFIG);
    private static final Group OLD = new Group("old", "s", "s", Group.Role.SHARD);
    private static final Group NAMESAKE = new Group("new", "s", "s", Group.Role.SHARD);

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup config = new ModelGroup(archive, CONFIG, new Random(1), 10);
    private final ModelGroup old = new ModelGroup(archive, OLD, new Random(2), 10);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aBackupInWhichItHadDoneItsPartDoesNotWaitForThatLog(boolean replaced) {
        config.setShards(List.of(new Membership("s", ClusterTime.MIN, ClusterTime.MAX)));
        config.advance(1, 0);
        old.advance(1, 0);
        config.done("first", config.copy("first", 1), old.copy("first", 1));
        Operation backup = start();
        endPart(OLD, null);
        List<Membership> members = new ArrayList<>(
                List.of(new Membership("s", ClusterTime.MIN, config.now().next())));
        config.advance(5, 0);
        if (replaced) {
            members.add(new Membership("s", config.now(), ClusterTime.MAX));
            ModelGroup namesake = new ModelGroup(archive, NAMESAKE, new Random(3), 10);
            namesake.startLogAt(config.now());
            endPart(NAMESAKE, namesake.copy(ID, 1));
            namesake.advance(60, 0);
        }
        config.setShards(members);

        lead(backup, List.of(List.of("s"), replaced ? List.of("s") : List.of()));

        Outcome outcome = archive.outcome(ID).orElseThrow();
        assertThat(outcome.isDone()).as(outcome.reason()).isTrue();
        assertThat(archive.view().window().groupsAt(outcome.time()))
                .isEqualTo(replaced ? List.of(CONFIG, NAMESAKE) : List.of(CONFIG));
    }

    /** As in a copy that was made while it ran. Undecided, it would keep its objects for ever. */
    @Test
    void norDoesAnEarlierBackupWhoseTimeTheStoreLacks() {
        config.setShards(
                List.of(new Membership("s", ClusterTime.MIN, config.now().next())));
        config.advance(5, 0);
        ClusterTime time = config.now();
        config.advance(1, 0);
        config.done("first", config.copy("first", 1));
        archive.begin("lost");
        control.operations().start(Backups.operation("lost", "ann", clock.now(), new BackupRequest(false, 0)));
        control.operations()
                .finish(BackupFinisher.resultOf(
                        new Outcome("lost", time, null, clock.now(), true, 0, 0, 0, List.of())));

        control.operations().release("lost");

        lead(start(), List.of(List.of()));

        assertThat(archive.ledger().read().undecided()).isEmpty();
    }

    @Test
    void oneThatJoinedDuringABackupAndWasCopiedByItKeepsItsSeconds() {
        Stay stay = stayDuringABackup(shard -> endPart(OLD, shard.copy(ID, 1)));

        assertThat(archive.view().window().groupsAt(stay.during())).containsExactly(CONFIG, OLD);
        assertThat(archive.view().window().groupsAt(stay.cut())).containsExactly(CONFIG);
        new Sweep(archive, OLD).find().tryDelete(archive, DeletePace.ofCommand());
        old.assertExact(old.sourcesAt(stay.during()));
    }

    @Test
    void itsImageGoesOnceItsSecondsHaveExpired() {
        stayDuringABackup(shard -> endPart(OLD, shard.copy(ID, 1)));
        assertThat(archive.contents().backup(ID).orElseThrow().bases()).hasSize(1);
        config.advance(5, 0);

        LedgerState ledger = new ExpiryRule(archive, Duration.ofSeconds(1)).apply();

        assertThat(ledger.backup(ID).orElseThrow().bases()).isEmpty();
    }

    @Test
    void anAmbiguousUpdateAfterItsCopyIsWithdrawn() {
        Stay stay = stayDuringABackup(shard -> {
            endPart(OLD, shard.copy(ID, 1));
            shard.unsetUnexamined(20, "a: 1, a: 2");
        });

        assertThat(archive.view().withdrawn()).singleElement().matches(each -> each.contains(stay.during()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"exclusions", "finding", "gap", "namesake"})
    void anImageOfItThatIsInDoubtIsNotKept(String doubt) {
        stayDuringABackup(shard -> {
            Base base = shard.copy(ID, 1);
            if (doubt.equals("gap")) {
                shard.startLogAt(ClusterTime.of(shard.now().seconds() + 2, 0));
                shard.advance(1, 0);
            }
            endPart(OLD, base, shard.now());
            switch (doubt) {
                case "exclusions" -> archive.exclusions().set(List.of("shop.orders"));
                case "finding" ->
                    archive.withdrawals()
                            .report(
                                    new BadHistory(OLD.id(), BadHistory.Kind.WRONG, ClusterTime.MAX, base.time()),
                                    null,
                                    "it needs an image",
                                    clock.now());
                case "namesake" -> archive.ledger().register(NAMESAKE);
                default -> {}
            }
        });

        assertThat(archive.outcome(ID).orElseThrow().bases()).isEmpty();
    }

    @Test
    @ExpectedFailure("a shard that leaves before it has been copied costs every shard the seconds of its stay")
    void oneThatLeavesBeforeItIsCopiedKeepsItsSeconds() {
        Stay stay = stayDuringABackup(_ -> {});

        assertThat(archive.view().window().contains(stay.during())).isTrue();
    }

    @Test
    @ExpectedFailure(
            "a new shard that leaves during a backup loses its seconds if another replica set has had its name")
    void soDoesOneThatWasCopiedAndHasANamesake() {
        Stay stay = stayDuringABackup(shard -> {
            endPart(OLD, shard.copy(ID, 1));
            archive.ledger().register(NAMESAKE);
        });

        assertThat(archive.view().window().contains(stay.during())).isTrue();
    }

    private record Stay(ClusterTime during, ClusterTime cut) {}

    /** The shard joins, does {@code first}, takes writes and leaves, all before the backup's cut. */
    private Stay stayDuringABackup(Consumer<ModelGroup> first) {
        config.advance(1, 0);
        config.done("first", config.copy("first", 1));
        Operation backup = start();
        config.advance(5, 0);
        ClusterTime joined = config.now();
        old.startLogAt(joined);
        old.advance(1, 3);
        first.accept(old);
        old.advance(10, 3);
        ClusterTime during = old.now();
        config.setShards(List.of(new Membership("s", joined, during.next())));
        config.advance(60, 0);

        lead(backup, List.of(List.of()));

        Outcome outcome = archive.outcome(ID).orElseThrow();
        Verify.verify(outcome.isDone(), "%s", outcome.reason());
        return new Stay(during, outcome.time());
    }

    private Operation start() {
        control.settings()
                .put(
                        Rows.ONLY,
                        new Settings(new StoreAddress("bucket", "", null), null, Duration.ofDays(7), true, null));
        Operation backup = Backups.operation(ID, "ann", clock.now(), new BackupRequest(false, 0));
        Backups.start(control, backup);
        return backup;
    }

    private void lead(Operation backup, List<List<String>> listsOfShards) {
        new JobAttempt(new BackupJob(backup, new Leading(listsOfShards), control, archive, clock), claim(CONFIG)).run();
    }

    private HeldLease claim(Group group) {
        return new HeldLease(
                control, clock, control.leases().claim(ID, group, "host", "run").orElseThrow());
    }

    private void endPart(Group group, @Nullable Base base) {
        endPart(group, base, base == null ? config.now() : base.time());
    }

    private void endPart(Group group, @Nullable Base base, ClusterTime readyAt) {
        HeldLease lease = claim(group);
        lease.save(new Part(base, readyAt, List.of(), 0, readyAt, null, false));
        lease.finish();
    }

    /** Each look gives the next list of shards, and the last stays. */
    private final class Leading implements Source {
        private final List<List<String>> listsOfShards;
        private int looks;

        Leading(List<List<String>> listsOfShards) {
            this.listsOfShards = listsOfShards;
        }

        @Override
        public List<String> shards() {
            return listsOfShards.get(Math.min(looks++, listsOfShards.size() - 1));
        }

        @Override
        public Group group() {
            return CONFIG;
        }

        @Override
        public ClusterTime freshTime() {
            config.advance(1, 1);
            return config.now();
        }

        @Override
        public long exclusionsVersion() {
            return archive.exclusions().read().version();
        }

        @Override
        public void requireRestorable(HeldLease heldLease) {}

        @Override
        public List<String> compareCatalog(HeldLease heldLease) {
            return List.of();
        }

        @Override
        public Base copy(ImageRequest request, HeldLease heldLease) {
            throw new AssertionError("the config group has an image");
        }
    }
}
