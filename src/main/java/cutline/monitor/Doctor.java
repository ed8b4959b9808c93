package cutline.monitor;

import static cutline.base.Units.some;
import static cutline.monitor.Finding.good;
import static cutline.monitor.Finding.problem;
import static cutline.monitor.Finding.warning;

import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.control.AgentInfo;
import cutline.control.Drills;
import cutline.control.Machines;
import cutline.control.RecoveryEstimate;
import cutline.control.Settings;
import cutline.job.Measuring;
import cutline.mongo.Cluster;
import cutline.mongo.Release;
import cutline.monitor.MemberExam.Denied;
import cutline.monitor.MemberExam.Seen;
import cutline.monitor.MemberExam.Unreachable;
import cutline.restore.plan.DesiredState;
import cutline.restore.preview.RecoveryForecast;
import cutline.restore.preview.UnwrittenIndexes;
import cutline.store.Scheme;
import cutline.store.StoreAddress;
import cutline.store.StoreCheck;
import cutline.store.StoreUnavailable;
import cutline.store.Stores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Looks for what would spoil a later backup or restore, on every member and in the store. */
public record Doctor(Cluster cluster, Function<StoreAddress, Archive> archives, Clock clock) {
    /** Long enough for a person to mend a store outage before the log gets a gap. */
    private static final Duration WANTED_WINDOW = Duration.ofHours(2);
    /** MongoDB will not build an index with less free. */
    private static final long INDEX_BUILD_BYTES = 500L << 20;

    private static final int MEMBERS_AT_ONCE = 32;

    /** Worst first. */
    public List<Finding> examine() {
        Status status = new StatusReader(cluster, archives, clock).read();
        List<Finding> findings = new ArrayList<>(new Attention(status).findings());
        if (status.settings() != null && status.stored().error() == null) {
            findings.add(store(status.settings().store(), status.stored().encrypted()));
            findings.addAll(bucket(status.settings(), status));
        }
        findings.addAll(agents(status));
        encryptedFiles(hostsThatEncrypt(status.groups()), () -> recovery(status))
                .or(() -> restoreByFiles(status.groups()))
                .ifPresent(findings::add);
        findings.addAll(indexes(status));
        List<MemberExam> exams = examineMembers(status);
        findings.addAll(members(exams));
        List<AgentInfo> agents = status.groups().stream()
                .flatMap(group -> group.agents().stream())
                .toList();
        StoreAddress readable = status.settings() == null || status.stored().error() != null
                ? null
                : status.settings().store();
        new Measuring(cluster.control(), clock).measure(readable);
        Machines machines = Machines.of(cluster.control());
        findings.addAll(new SharingFindings(machines, agents).findings());
        HardwareFindings hardware = new HardwareFindings(machines, agents, only(Seen.class, exams));
        findings.addAll(hardware.findings());
        StoreCapacity.examine(only(Seen.class, exams), agents, machines, hardware.longestFilling())
                .ifPresent(findings::add);
        findings.sort(Comparator.comparing(Finding::level));
        return findings;
    }

    static List<Finding> members(List<MemberExam> exams) {
        List<Finding> findings = new ArrayList<>();
        List<String> unreachable =
                only(Unreachable.class, exams).stream().map(Unreachable::host).toList();
        if (!unreachable.isEmpty()) {
            findings.add(warning(
                    "Could not examine " + some(unreachable) + ".",
                    "Start them, or run the doctor from a machine that reaches every member."));
        }
        List<String> denied = only(Denied.class, exams).stream()
                .map(member -> member.host() + " (" + member.lacks() + ")")
                .toList();
        if (!denied.isEmpty()) {
            findings.add(problem(
                    "This user could not do an agent's work on " + some(denied) + ".",
                    "Create the agents' user on every shard with 'cutline roles', and run the doctor as it."));
        }
        List<Seen> seen = only(Seen.class, exams);
        if (!seen.isEmpty()) {
            findings.add(good("Roles: this user can read the oplog and state of " + seen.size() + " members."));
            findings.addAll(List.of(versions(seen), oplogs(seen), disks(seen), SnapshotWindows.examine(seen)));
        }
        return findings;
    }

    private List<MemberExam> examineMembers(Status status) {
        List<Map.Entry<String, String>> members = status.groups().stream()
                .flatMap(group -> group.members().stream().map(host -> Map.entry(group.name(), host)))
                .toList();
        return Parallel.map(
                MEMBERS_AT_ONCE,
                members,
                member -> MemberExam.of(
                        member.getKey(), member.getValue(), cluster.connector().direct(member.getValue())));
    }

    private Finding store(StoreAddress address, boolean encrypted) {
        try {
            StoreCheck.requireConditionalWrites(archives.apply(address).store());
            return good(
                    "Store: " + address.describe() + " writes, reads, lists, deletes and honours If-None-Match. It is "
                            + (encrypted ? "" : "not ") + "encrypted.");
        } catch (Failure | StoreUnavailable e) {
            return problem(
                    "The store failed its check: " + e.getMessage(), "Mend it, or choose another with 'cutline init'.");
        }
    }

    private static List<Finding> bucket(Settings settings, Status status) {
        StoreAddress address = settings.store();
        if (address.scheme() != Scheme.S3) {
            return List.of(good("Not checked for " + address.scheme() + " stores: what protects the backups from"
                    + " a thief, or from a rule that deletes old files. See docs/store-kinds.md."));
        }
        // The agents lock what is kept for longer.
        Duration history = status.objectives().goals().locksKept()
                ? settings.retain()
                : BucketFindings.historyOf(settings.retain(), status.rules().keep(), status.stored(), status.at());
        try {
            return new BucketFindings(Stores.protection(address), () -> Stores.mayDeleteVersions(address), history)
                    .findings();
        } catch (StoreUnavailable e) {
            return List.of(warning("The bucket's protection is unknown: " + e.getMessage(), "Check it by hand."));
        }
    }

    private static List<Finding> agents(Status status) {
        List<AgentInfo> agents = status.groups().stream()
                .flatMap(group -> group.agents().stream())
                .toList();
        List<String> releases =
                agents.stream().map(AgentInfo::version).distinct().sorted().toList();
        if (releases.size() > 1) {
            return List.of(warning(
                    "Agents run different releases: " + some(releases) + ".",
                    "Finish the upgrade, one agent at a time."));
        }
        boolean complete =
                status.groups().stream().allMatch(group -> group.missingAgents().isEmpty());
        return complete ? List.of(good("Agents: one beside each of the " + agents.size() + " members.")) : List.of();
    }

    /** {@code recovery} reads every catalog, so it is asked only if need be. */
    static Optional<Finding> encryptedFiles(List<String> hosts, Supplier<Optional<RecoveryEstimate>> recovery) {
        if (hosts.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(warning(
                "MongoDB encrypts its files on " + some(hosts)
                        + ", so a restore cannot write them, and has to load the data."
                        + recovery.get()
                                .map(estimate -> " The whole cluster would take " + estimate.describe() + ".")
                                .orElse(""),
                "Encrypt the volumes instead, or plan for that time. docs/sizing.md compares the routes."));
    }

    private static List<String> hostsThatEncrypt(List<GroupStatus> groups) {
        return groups.stream()
                .flatMap(group -> group.agents().stream())
                .filter(agent -> agent.fileAccess()
                        .filter(AgentInfo.FileAccess::isEncrypted)
                        .isPresent())
                .map(AgentInfo::host)
                .toList();
    }

    private Optional<RecoveryEstimate> recovery(Status status) {
        return Optional.ofNullable(status.settings())
                .filter(_ -> !status.stored().restorable().isEmpty())
                .flatMap(settings ->
                        new RecoveryForecast(cluster.control(), archives.apply(settings.store())).current());
    }

    private List<Finding> indexes(Status status) {
        Settings settings = status.settings();
        if (settings == null
                || status.stored().error() != null
                || status.stored().restorable().isEmpty()) {
            return List.of();
        }
        try {
            DesiredState newest =
                    RecoveryForecast.everything(archives.apply(settings.store()).view());
            return new IndexFindings(new UnwrittenIndexes(newest), new Drills(cluster.control()).unwritten())
                    .findings();
        } catch (Failure | StoreUnavailable e) {
            return List.of(
                    warning("The stored indexes could not be examined: " + e.getMessage(), "Run 'cutline verify'."));
        }
    }

    /** A dedicated config group takes no files, but it may become a shard, and its hosts are set up like the others. */
    private static Optional<Finding> restoreByFiles(List<GroupStatus> groups) {
        List<AgentInfo> agents =
                groups.stream().flatMap(group -> group.agents().stream()).toList();
        List<AgentInfo> unable =
                agents.stream().filter(agent -> agent.whyNoFiles().isPresent()).toList();
        if (!unable.isEmpty()) {
            return Optional.of(warning(
                    "A restore by files, the fastest, is not possible for "
                            + some(unable.stream().map(AgentInfo::host).toList()) + ": "
                            + unable.getFirst().whyNoFiles().orElseThrow() + ".",
                    "See 'Allowing a restore by files' in docs/install.md. A restore loads the data instead."));
        }
        // A missing agent has a finding of its own.
        return agents.isEmpty()
                        || groups.stream()
                                .anyMatch(group -> !group.missingAgents().isEmpty())
                ? Optional.empty()
                : Optional.of(
                        good("Restore by files: each agent may restart its member, and can write its data folder."));
    }

    private static Finding versions(List<Seen> members) {
        List<String> untested = members.stream()
                .filter(member -> !member.version().isTested())
                .map(member -> member.host() + " (" + member.version() + ")")
                .toList();
        return untested.isEmpty()
                ? good("MongoDB: "
                        + some(members.stream()
                                .map(member -> member.version().toString())
                                .distinct()
                                .toList()) + ", a tested release.")
                : problem("An untested MongoDB runs on " + some(untested) + ".", Release.ADVICE);
    }

    private static Finding oplogs(List<Seen> members) {
        List<Seen> shortestFirst = members.stream()
                .sorted(Comparator.comparing(member -> member.oplog().window()))
                .toList();
        List<String> tooShort = shortestFirst.stream()
                .filter(member -> member.oplog().window().compareTo(WANTED_WINDOW) < 0)
                .map(Doctor::describeOplog)
                .toList();
        if (tooShort.isEmpty()) {
            return good("Oplogs: the shortest is on " + describeOplog(shortestFirst.getFirst()) + ".");
        }
        long fastest = members.stream()
                .mapToLong(member -> member.oplog().bytesPerSecond())
                .max()
                .orElseThrow();
        long megabytes = Math.ceilDiv(fastest * WANTED_WINDOW.toSeconds(), 1 << 20);
        return warning(
                "A short outage would leave a gap, as the oplog is small on " + some(tooShort) + ".",
                "For " + Units.span(WANTED_WINDOW) + ", run there: db.adminCommand({replSetResizeOplog: 1, size: "
                        + megabytes + "})");
    }

    private static String describeOplog(Seen member) {
        return member.host() + " (" + member.group() + ", "
                + Units.span(member.oplog().window()) + " at "
                + Units.bytes(member.oplog().bytesPerSecond()) + "/s)";
    }

    /** A restore by loading builds a second copy of the data before it drops the first. */
    private static Finding disks(List<Seen> members) {
        List<String> tight = members.stream()
                .filter(member -> member.freeBytes() < member.dataBytes() + INDEX_BUILD_BYTES)
                .map(member -> member.host() + " (" + Units.bytes(member.freeBytes()) + " free, needs "
                        + Units.bytes(member.dataBytes() + INDEX_BUILD_BYTES) + ")")
                .toList();
        return tight.isEmpty()
                ? good("Disks: every member has room for a second copy of its data, which a restore needs.")
                : warning(
                        "No room for a whole restore on " + some(tight) + ".",
                        "Add disk, or plan on --method rewind, --only, or a restore into another cluster.");
    }

    private static <T> List<T> only(Class<T> kind, List<MemberExam> exams) {
        return exams.stream().filter(kind::isInstance).map(kind::cast).toList();
    }
}
