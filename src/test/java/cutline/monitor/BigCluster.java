package cutline.monitor;

import cutline.archive.Base;
import cutline.archive.Coverage;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.KeepPolicy;
import cutline.archive.KeptBackup;
import cutline.archive.KeptList;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.backup.BackupFinisher;
import cutline.base.ClusterTime;
import cutline.control.AgentInfo;
import cutline.control.BackupRules;
import cutline.control.CopyReport;
import cutline.control.DirtyMark;
import cutline.control.Holder;
import cutline.control.Operation;
import cutline.control.Progress;
import cutline.control.Result;
import cutline.control.Schedule;
import cutline.control.Settings;
import cutline.standby.StandbyStatus;
import cutline.standby.protocol.ShardReport;
import cutline.standby.protocol.StandbyState;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDocument;

/** A made-up status of 48 shards and a week of hourly backups. It starts healthy, and each method spoils something. */
public final class BigCluster {
    public static final Instant NOW = Instant.parse("2027-01-05T14:20:00Z");
    private static final int HOUR = 3600;
    private static final int WEEK = 168 * HOUR;
    private static final long SHARD_BYTES = 750_000_000_000L;

    private static final AgentInfo.Abilities ABLE =
            new AgentInfo.Abilities(List.of(), null, null, null, List.of(), 0, null, null);

    private final List<GroupStatus> groups = new ArrayList<>();
    private List<Span> spans = List.of(new Span(ago(WEEK), ago(4)));
    private List<Outcome> backups =
            IntStream.range(0, 168).mapToObj(BigCluster::backup).toList();
    private KeptList kept = KeptList.EMPTY;
    private Running running;
    private DirtyMark dirty;
    private boolean hasStore = true;
    private Result lastResult;
    private List<CopyReport> copies = List.of();

    private StandbyStatus standby;

    public BigCluster() {
        IntStream.range(0, 48).forEach(i -> groups.add(group("shard" + i, 3, open(1, WEEK, 1 + i % 4))));
        groups.add(group("config", 3, open(1, WEEK, 2)));
    }

    public BigCluster lagging(int shard, int seconds) {
        groups.set(shard, group("shard" + shard, 3, open(1, WEEK, seconds)));
        return this;
    }

    public BigCluster withAgents(int shard, int agents) {
        groups.set(shard, group("shard" + shard, agents, open(1, WEEK, 1)));
        return this;
    }

    public BigCluster named(int shard, String name) {
        groups.set(shard, group(name, 2, open(1, WEEK, 1)));
        return this;
    }

    /** Its log has started again, with no image yet. */
    public BigCluster broken(int shard, String reason) {
        groups.set(shard, group("shard" + shard, 3, open(1, WEEK, 600).ended(reason), open(2, 300, 1)));
        return this;
    }

    public BigCluster withGapHoursAgo(int hours) {
        int start = hours * HOUR;
        groups.set(0, group("shard0", 3, open(2, WEEK, start).ended("lost"), open(1, start - HOUR, 1)));
        spans = List.of(new Span(ago(WEEK), ago(start)), new Span(ago(start - 3 * HOUR), ago(4)));
        return this;
    }

    /** Its last two backups are kept, and the log has expired past them. A shard left and joined again between them. */
    public BigCluster withEpochEndBetweenKeptBackups() {
        List<KeptBackup> two = backups.subList(166, 168).stream()
                .map(backup -> new KeptBackup(
                        new Outcome(
                                backup.id(),
                                backup.time(),
                                null,
                                NOW,
                                true,
                                0,
                                0,
                                0,
                                groups.getLast().stored().bases()),
                        List.of(),
                        List.of()))
                .toList();
        kept = new KeptList(KeepPolicy.NONE, null, ClusterTime.MIN, List.of(), two);
        groups.set(0, group("shard0", 3, open(2, WEEK, HOUR).ended("removed"), open(1, HOUR - 60, 1)));
        spans = List.of(two.getFirst().span(), two.getLast().span(), new Span(ago(600), ago(4)));
        return this;
    }

    public BigCluster backingUp() {
        return backingUp(null);
    }

    public BigCluster cuttingSince(int seconds) {
        return backingUp(ago(seconds));
    }

    public BigCluster switching() {
        dirty = new DirtyMark("r1", "2 of 5 collections were switched");
        running = new Running(
                new Operation("r1", Operation.Kind.RESTORE, "ops", NOW, new BsonDocument(), null), List.of(), false);
        return this;
    }

    public BigCluster afterFailedRestore() {
        dirty = new DirtyMark("r1", "2 of 5 collections were switched");
        lastResult = new Result("r1", Operation.Kind.RESTORE, false, null, "shard3 lost its majority", 0, 0);
        return this;
    }

    /** Its first shard is 90 s behind. */
    public BigCluster standingBy(String trouble) {
        ShardReport.Stand stand = new ShardReport.Stand(ClusterTime.of(NOW.getEpochSecond() - 90, 1), null);
        standby = new StandbyStatus(
                new StoreAddress("backups", "prod", null),
                StandbyState.starting("s1"),
                List.of(new StandbyStatus.Mirrored("first", "shard0", "east", stand, "", trouble)),
                List.of(),
                null,
                NOW);
        return this;
    }

    public BigCluster withStoreWiped() {
        lastResult = BackupFinisher.resultOf(backups.getLast());
        backups = List.of();
        spans = List.of();
        return this;
    }

    public BigCluster withoutStore() {
        hasStore = false;
        return this;
    }

    public Status status() {
        Settings settings = new Settings(
                new StoreAddress("backups", "prod", null), Schedule.HOURLY, Duration.ofDays(7), true, null);
        return new Status(
                NOW,
                hasStore ? settings : null,
                BackupRules.NONE,
                Objectives.NONE,
                new Status.Stored(spans, backups, false, null, false, kept, 21_000_000_000_000L, List.of()),
                groups,
                running,
                standby,
                dirty,
                dirty != null,
                lastResult,
                Checks.NONE,
                Proofs.NONE,
                List.of(),
                List.of(),
                copies,
                List.of(),
                List.of());
    }

    BigCluster with(Running operation) {
        running = operation;
        return this;
    }

    public BigCluster withCopyBehind(int hours) {
        copies = List.of(new CopyReport(new StoreAddress("offsite", "prod", null), ago(hours * HOUR), null));
        return this;
    }

    private BigCluster backingUp(ClusterTime cut) {
        Operation backup = new Operation(
                "20270105-140000-scheduled",
                Operation.Kind.BACKUP,
                "the schedule",
                ago(1200).instant(),
                new BsonDocument(),
                cut);
        running = new Running(
                backup, IntStream.range(0, groups.size()).mapToObj(this::part).toList(), false);
        return this;
    }

    private Running.Part part(int index) {
        GroupStatus group = groups.get(index);
        Progress progress = new Progress(SHARD_BYTES / 100 * (30 + index * 7 % 40), SHARD_BYTES, 0, "copying");
        return new Running.Part(
                group.name(), false, new Holder(group.members().get(1), "run", 1), Running.State.WORKING, progress);
    }

    private static Outcome backup(int hour) {
        ClusterTime time = ago(WEEK - 2400 - hour * HOUR);
        String id = Operation.id(time.instant(), "scheduled");
        return hour == 90
                ? Outcome.failed(id, "cancelled", time.instant())
                : new Outcome(id, time, null, time.instant(), hour == 0, 0, 0, 0, List.of());
    }

    /** Only the epoch numbered 1 has an image. */
    private static GroupStatus group(String name, int agents, Epoch... epochs) {
        Group group = new Group(name, name, name, Group.Role.SHARD);
        List<String> members = List.of(name + "-a:27018", name + "-b:27018", name + "-c:27018");
        List<Base> bases = List.of(epochs).stream()
                .filter(epoch -> epoch.number() == 1)
                .map(epoch -> new Base(name, 1, epoch.start(), epoch.start(), "manifest", 0, 0))
                .toList();
        List<AgentInfo> alive = members.stream()
                .limit(agents)
                .map(host -> new AgentInfo(host, group, "SECONDARY", Duration.ZERO, "1.0", ABLE))
                .toList();
        return new GroupStatus(
                name,
                members,
                alive,
                new Holder(members.getFirst(), "run", 1),
                new Coverage(group, List.of(epochs), bases),
                ClusterTime.MIN,
                Duration.ZERO,
                List.of());
    }

    private static Epoch open(int number, int startAgo, int settledAgo) {
        return new Epoch(number, ago(startAgo), ago(settledAgo), List.of(), null);
    }

    private static ClusterTime ago(int seconds) {
        return ClusterTime.of(NOW.getEpochSecond() - seconds, 1);
    }
}
