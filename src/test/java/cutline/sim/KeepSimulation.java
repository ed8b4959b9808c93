package cutline.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.KeepPolicy;
import cutline.archive.KeptBackup;
import cutline.archive.KeptList;
import cutline.archive.Membership;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.chain.Chain;
import cutline.compaction.Compactor;
import cutline.compaction.FlakyStore;
import cutline.compaction.ModelGroup;
import cutline.inspect.ObjectCheck;
import cutline.store.MissingObject;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Nine weeks of a cluster that keeps daily, weekly and monthly backups, with holders that crash, lose replies and come back
 * stale. A shard is removed, another's compactor stalls, and an operator withdraws, restores and shortens.
 */
public final class KeepSimulation {
    private static final int STEPS_A_DAY = 2;
    private static final int DAYS = 63;
    private static final long PIECE_BYTES = 6_000;
    private static final KeepPolicy POLICY =
            new KeepPolicy(Duration.ofDays(12), Duration.ofDays(30), Duration.ofDays(60));
    private static final KeepPolicy SHORTER =
            new KeepPolicy(Duration.ofDays(10), Duration.ofDays(14), Duration.ofDays(60));
    private static final Group CONFIG = new Group("c", "c", Group.CONFIG_SHARD, Group.Role.CONFIG);
    private static final Group STAYING = new Group("a", "a", "a", Group.Role.SHARD);
    private static final Group LEAVING = new Group("b", "b", "b", Group.Role.SHARD);

    /** The first backup of one day in these steps is withdrawn, and the second must be kept in its place. */
    private static final Range<Integer> PLANNED = Range.closed(9, 11);

    /** Apart from {@link #random}, so that the story does not change with the number of the store's requests. */
    private final Random story;

    private final Random random;
    private final boolean leavesShardToLeader;
    private final FlakyStore store;
    private final Archive archive;
    private final Map<Group, ModelGroup> groups = new LinkedHashMap<>();
    private final Map<Group, Compactor> holders = new LinkedHashMap<>();
    private final List<Compactor> stale = new ArrayList<>();
    private final List<Compactor> ofLeaving = new ArrayList<>();

    /** The oracle: until when each backup must be kept, by its time. */
    private final NavigableMap<ClusterTime, Instant> owed = new TreeMap<>();

    private final Map<String, ClusterTime> firstOfPeriod = new HashMap<>();
    private final Set<ClusterTime> withdrawn = new HashSet<>();
    private ClusterTime removedAt = ClusterTime.MAX;
    private ClusterTime pinned = ClusterTime.MAX;
    private long token;

    public static final class Seeds implements LongConsumer {
        @Override
        public void accept(long seed) {
            new KeepSimulation(seed, false).run();
        }
    }

    /** No stale holder of the removed shard writes its last kept base by luck, so the leader has to. */
    public static final class LeftToTheLeader implements LongConsumer {
        @Override
        public void accept(long seed) {
            new KeepSimulation(seed, true).run();
        }
    }

    private KeepSimulation(long seed, boolean leavesShardToLeader) {
        this.leavesShardToLeader = leavesShardToLeader;
        story = new Random(seed);
        random = new Random(seed);
        store = new FlakyStore(random);
        archive = new Archive(store);
        for (Group group : List.of(CONFIG, STAYING, LEAVING)) {
            groups.put(group, new ModelGroup(archive, group, random, 30));
            replaceHolder(group);
        }
        archive.keptBackups().update(list -> list.withPolicy(POLICY, null));
    }

    private void run() {
        for (int step = 0; step < DAYS * STEPS_A_DAY; step++) {
            int day = step / STEPS_A_DAY;
            backUp(step);
            if (step % STEPS_A_DAY == 0) {
                operate(day);
            }
            for (Group group : List.copyOf(holders.keySet())) {
                work(group, group.equals(STAYING) && day >= 30 && day < 33);
            }
            requireKept(step % 10 == 0);
        }
        for (int round = 0; round < 8; round++) {
            holders.values().forEach(Compactor::settle);
        }
        requireKept(true);
        requireNothingElse();
    }

    private void backUp(int step) {
        config().setShards(List.of(
                new Membership("a", ClusterTime.MIN, ClusterTime.MAX),
                new Membership("b", ClusterTime.MIN, removedAt)));
        holders.keySet().forEach(group -> groups.get(group).advance(86_400 / STEPS_A_DAY, 8));
        String id = "backup" + step;
        if (step % (7 * STEPS_A_DAY) == 0) {
            config().done(
                            id,
                            holders.keySet().stream()
                                    .map(group -> groups.get(group).copy(id, 2))
                                    .toArray(Base[]::new));
        } else if (!PLANNED.contains(step) && story.nextInt(8) == 0) {
            config().fail(id);
            return;
        } else {
            config().done(id);
        }
        ClusterTime time = config().now();
        boolean firstOfDay = time.instant().atZone(ZoneOffset.UTC).getHour() < 24 / STEPS_A_DAY;
        if (PLANNED.contains(step)
                ? firstOfDay && step < PLANNED.upperEndpoint()
                : step > 0 && story.nextInt(12) == 0) {
            withdraw(time);
        } else {
            note(time);
        }
    }

    private void note(ClusterTime time) {
        LocalDate day = LocalDate.ofInstant(time.instant(), ZoneOffset.UTC);
        List<String> periods = List.of(
                "day " + day, "week " + day.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), "month " + YearMonth.from(day));
        periods.forEach(period -> firstOfPeriod.putIfAbsent(period, time));
        owed.put(time, expiry(time, time.seconds() < ModelGroup.START + 52 * 86_400 ? POLICY : SHORTER));
    }

    private Instant expiry(ClusterTime time, KeepPolicy policy) {
        Map<Character, Duration> spans = Map.of('d', policy.daily(), 'w', policy.weekly(), 'm', policy.monthly());
        return time.instant()
                .plus(firstOfPeriod.entrySet().stream()
                        .filter(first -> first.getValue().equals(time))
                        .map(first -> spans.get(first.getKey().charAt(0)))
                        .reduce(Duration.ZERO, Comparators::max));
    }

    private void operate(int day) {
        switch (day) {
            case 20 -> {
                removedAt = config().now().next();
                holders.remove(LEAVING);
            }
            case 22 -> {
                // The floor is about to reach the last weekly backup that has that shard.
                if (leavesShardToLeader) {
                    stale.removeAll(ofLeaving);
                }
            }
            case 25 -> withdraw(owed.firstKey());
            case 40 -> {
                // A restore of the daily backup that is next to expire, which lasts until after that.
                pinned = archive.view().keptBelowFloor().stream()
                        .filter(backup -> backup.firstOf().size() == 1)
                        .findFirst()
                        .orElseThrow()
                        .time();
                archive.ledger().pin("restore", pinned);
            }
            case 45 -> {
                archive.ledger().unpin("restore");
                pinned = ClusterTime.MAX;
            }
            case 52 -> {
                Instant from = now().plus(Duration.ofDays(2));
                archive.keptBackups().update(list -> list.withPolicy(POLICY, new KeptList.Shortening(SHORTER, from)));
                owed.replaceAll((time, until) -> Comparators.min(until, Comparators.max(from, expiry(time, SHORTER))));
            }
            default -> archive.withdrawals().forgetExpired(archive.view());
        }
    }

    private void withdraw(ClusterTime time) {
        archive.withdrawals().withdraw(new Withdrawal(time.previous(), time, null, "wrong", now(), null));
        withdrawn.add(time);
    }

    private void work(Group group, boolean keepsNothing) {
        for (int round = 0; round < 3; round++) {
            disturbed(group, Compactor::mergeLog);
            disturbed(group, Compactor::writeBase);
            if (!keepsNothing) {
                disturbed(group, Compactor::writeKeptBase);
                disturbed(group, Compactor::writeKeptBase);
            }
        }
        disturbed(group, Compactor::retain);
    }

    private void disturbed(Group group, Consumer<Compactor> step) {
        Compactor running = holders.get(group);
        try {
            store.disturb(() -> step.accept(running), () -> interrupt(running));
        } catch (StoreUnavailable | Fenced lostTurn) {
            stale.add(running);
            replaceHolder(group);
        } catch (MissingObject mergedAway) {
            // The next step looks its sources up again.
        }
    }

    private void interrupt(Compactor running) {
        if (!stale.isEmpty() && random.nextInt(8) == 0) {
            Compactor woken = stale.remove(random.nextInt(stale.size()));
            try {
                woken.writeKeptBase();
            } catch (MissingObject mergedAway) {
                woken.retain();
            }
        } else if (random.nextInt(4) == 0) {
            holders.values().stream().filter(other -> other != running).forEach(Compactor::retain);
        }
    }

    private void replaceHolder(Group group) {
        holders.put(group, new Compactor(archive, group, ++token, PIECE_BYTES));
        if (group.equals(LEAVING)) {
            ofLeaving.add(holders.get(group));
        }
    }

    private void requireKept(boolean readAll) {
        ArchiveView view = archive.view();
        List<Span> restorable = view.restorable();
        assertThat(view.window().spans().getFirst().from().instant())
                .as("the oldest time of the log")
                .isAfter(now().minus(Duration.ofDays(18)));
        owed.forEach((time, until) -> {
            boolean offered = restorable.stream().anyMatch(span -> span.contains(time));
            if (withdrawn.contains(time)) {
                assertThat(offered)
                        .as("withdrawn %s is offered", time.describe())
                        .isFalse();
            } else if (until.isAfter(now()) || time.equals(pinned)) {
                assertThat(offered)
                        .as("%s is offered at %s, as it is kept until %s", time.describe(), now(), until)
                        .isTrue();
                if (readAll) {
                    requireExact(view, time);
                }
            }
        });
    }

    private void requireExact(ArchiveView view, ClusterTime time) {
        List<GroupView> counted = view.groupsAt(time);
        assertThat(counted).hasSize(time.isBefore(removedAt) ? 3 : 2);
        counted.forEach(group -> groups.get(group.group()).assertExact(group.sourcesAt(time)));
    }

    private void requireNothingElse() {
        ArchiveView view = archive.view();
        ClusterTime floor = view.ledger().floor();
        assertThat(Duration.between(floor.instant(), now()))
                .as("the log's reach")
                .isEqualTo(Compactor.WEEK);
        List<KeptBackup> kept = view.kept().backups();
        assertThat(kept)
                .extracting(KeptBackup::time)
                .isEqualTo(owed.headMap(floor).keySet().stream()
                        .filter(time -> owed.get(time).isAfter(now()))
                        .toList());
        assertThat(kept).allMatch(backup -> view.kept().expiryOf(backup).equals(owed.get(backup.time())));
        List<String> ids = kept.stream().map(KeptBackup::id).toList();
        assertThat(store.list("groups/"))
                .as("objects of backups that are no longer kept")
                .filteredOn(object ->
                        object.key().contains("/kept/") && object.key().contains(Chain.SLOTS) && object.size() > 0)
                .allMatch(object -> ids.contains(object.key().split("/", -1)[3]));
        assertThat(view.groups())
                .flatMap(group -> group.layers().layers())
                .allMatch(layer -> layer.newest().seconds() > floor.seconds() - Compactor.WEEK.toSeconds());
        assertThat(new ObjectCheck((_, _) -> {}).check(view, view.restorable())).isEmpty();
    }

    private ModelGroup config() {
        return groups.get(CONFIG);
    }

    private Instant now() {
        return config().now().instant();
    }
}
