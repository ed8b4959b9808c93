package cutline.checker.fault;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.mongodb.MongoException;
import cutline.checker.Dice;
import cutline.checker.act.Terminal;
import cutline.checker.record.Crash;
import cutline.checker.record.History;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy.Rule;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.jspecify.annotations.Nullable;

/** The ways to break one member of a group, or its agent. Each returns once the group is whole again. */
public final class NodeFaults {
    private static final Duration UNREPLICATED = Duration.ofSeconds(2);

    private static final int LONGEST_TRAIL_S = 5;
    private static final String STOP_FETCHING = "stopReplProducer";
    /** With the second a member goes on fetching, and from 8.0 counts towards a majority with what it has not applied. */
    private static final List<String> STOPS = List.of(STOP_FETCHING, "rsSyncApplyStop");

    /** For a command that an agent had already sent to its service manager. */
    private static final Duration SERVICE_SETTLES = Duration.ofMillis(500);

    public enum Kind {
        KILL_AGENT,
        STOP_AGENT,
        PAUSE_AGENT,
        CUT_AGENT_FROM_STORE,
        CUT_AGENT_FROM_DATABASE,
        CUT_AGENT_FROM_BOTH,
        KILL_MEMBER,
        KILL_MACHINE,
        PAUSE_MEMBER,
        TRAIL_MEMBER,
        FLAP_MEMBER,
        TRAIL_MAJORITY,
        ROLL_BACK_PRIMARY,
        TRAIL_AND_ROLL_BACK,
        EMPTY_DISK,
        OLD_DISK
    }

    private final Rig rig;
    private final ReplicaSet group;
    private final History history;
    /** When each got its old disk back. */
    private final Map<Node, BsonTimestamp> hadOldDisk = new HashMap<>();

    private @Nullable Node copied;

    NodeFaults(Rig rig, ReplicaSet group, History history) {
        this.rig = rig;
        this.group = group;
        this.history = history;
    }

    /** Returns the member that was hit, as some faults choose their own. */
    Node inject(Kind kind, Node chosen, Duration span, Dice dice) {
        // A member with an old disk may have seemed well, and exited since.
        heal();
        Node member = switch (kind) {
            case TRAIL_MAJORITY, ROLL_BACK_PRIMARY -> group.primary();
            case TRAIL_MEMBER, FLAP_MEMBER, TRAIL_AND_ROLL_BACK -> secondaryLike(chosen);
            case OLD_DISK -> copied == null ? chosen : copied;
            default -> chosen;
        };
        history.note("injecting " + kind + " on " + member + " for " + span);
        Child agent = rig.sandbox().agent(member);
        switch (kind) {
            case KILL_AGENT -> during(span, agent::kill, agent::start);
            case STOP_AGENT -> during(span, agent::stop, agent::start);
            case PAUSE_AGENT -> during(span, agent::pause, agent::resume);
            case CUT_AGENT_FROM_STORE -> withoutStore(agent, () -> sleepUninterruptibly(span));
            case CUT_AGENT_FROM_DATABASE -> withoutDatabase(member, span);
            case CUT_AGENT_FROM_BOTH -> withoutStore(agent, () -> withoutDatabase(member, span));
            case KILL_MEMBER -> during(span, member::kill, member.process()::start);
            case KILL_MACHINE -> during(span, () -> killMachine(member), member.process()::start);
            case PAUSE_MEMBER -> during(span, member::pause, member::resume);
            case TRAIL_MEMBER -> trail(List.of(member), dice.pick(STOPS), span);
            case TRAIL_MAJORITY -> trail(peersOf(member), dice.pick(STOPS), span);
            case FLAP_MEMBER -> flap(member, span, dice);
            case ROLL_BACK_PRIMARY -> rollBack(member, span);
            case TRAIL_AND_ROLL_BACK -> {
                setFailPoint(member, STOP_FETCHING, "alwaysOn");
                sleepUninterruptibly(dice.seconds(1, LONGEST_TRAIL_S));
                rollBack(group.primary(), span);
            }
            case EMPTY_DISK -> emptyDisk(member);
            case OLD_DISK -> oldDisk(member, agent);
        }
        heal();
        return member;
    }

    /** Starts the agents, and waits for every member to serve. A member that its agent stopped is left to that agent. */
    void heal() {
        Await.until(
                "all of " + group.name() + " to be well",
                Terminal.PATIENCE,
                () -> group.members().stream()
                        .filter(member -> !isWell(member))
                        .toList()
                        .isEmpty());
        group.primary();
    }

    /** A disk from before a rebuild must never be started again. */
    void forgetOldDisks() {
        copied = null;
        hadOldDisk.clear();
        Folders.delete(rig.savedCopy(group.name()));
    }

    void killMachine(Node member) {
        rig.sandbox().agent(member).kill();
        sleepUninterruptibly(SERVICE_SETTLES);
        member.kill();
    }

    /** Copies the member's disk, runs {@code meanwhile}, and puts the copy back. */
    void withDiskPutBack(Node member, Runnable meanwhile) {
        copied = null;
        oldDisk(member, rig.sandbox().agent(member));
        heal();
        meanwhile.run();
        heal();
        oldDisk(member, rig.sandbox().agent(member));
    }

    private boolean isWell(Node member) {
        if (rig.foundFolderLocked(member)) {
            member.process().start();
        }
        Optional<String> crash = rig.crashOf(member);
        if (crash.isPresent()) {
            history.add(new Crash(member.name(), crash.get(), hadOldDisk.containsKey(member)));
            emptyDisk(member);
        }
        rig.sandbox().agent(member).start();
        boolean serves = member.isPrimary() || member.isSecondary();
        if (!serves && hadOldDisk.containsKey(member) && rig.isTooStale(member)) {
            history.note(member + " is too stale for MongoDB to catch it up, so it gets an empty disk");
            emptyDisk(member);
        }
        return serves && hasCaughtUp(member);
    }

    /** An old disk serves until it replays a restore by files, and exits then. A second fault would take the majority. */
    private boolean hasCaughtUp(Node member) {
        BsonTimestamp returned = hadOldDisk.get(member);
        return returned == null
                || lastWrite(member)
                        .filter(time -> time.compareTo(returned) >= 0)
                        .isPresent();
    }

    private static Optional<BsonTimestamp> lastWrite(Node member) {
        try {
            return Optional.ofNullable(member.admin(new Document("hello", 1))
                    .getEmbedded(List.of("lastWrite", "opTime", "ts"), BsonTimestamp.class));
        } catch (MongoException e) {
            return Optional.empty();
        }
    }

    static void during(Duration span, Runnable begin, Runnable end) {
        begin.run();
        sleepUninterruptibly(span);
        end.run();
    }

    private void withoutStore(Child agent, Runnable meanwhile) {
        long pid = agent.handle().pid();
        try (Rule _ = rig.proxy().inject(call -> call.pid() == pid, Fault.HOLD)) {
            meanwhile.run();
        }
    }

    private void withoutDatabase(Node member, Duration span) {
        during(span, rig.cable(member)::cut, rig.cable(member)::mend);
    }

    private Node secondaryLike(Node chosen) {
        List<Node> secondaries = group.secondaries();
        return secondaries.contains(chosen) || secondaries.isEmpty() ? chosen : secondaries.getFirst();
    }

    private static void trail(List<Node> members, String stop, Duration span) {
        members.forEach(member -> setFailPoint(member, stop, "alwaysOn"));
        sleepUninterruptibly(span);
        members.forEach(member -> setFailPoint(member, stop, "off"));
    }

    private List<Node> peersOf(Node member) {
        return group.members().stream().filter(other -> !other.equals(member)).toList();
    }

    /** It falls a few seconds behind and catches up, again and again. */
    private static void flap(Node member, Duration span, Dice dice) {
        String stop = dice.pick(STOPS);
        Instant end = Instant.now().plus(span);
        while (Instant.now().isBefore(end)) {
            trail(List.of(member), stop, dice.seconds(0, LONGEST_TRAIL_S));
            sleepUninterruptibly(dice.seconds(0, 1));
        }
    }

    /** The primary takes writes that reach nobody, and dies. */
    private void rollBack(Node primary, Duration span) {
        List<Node> others = peersOf(primary);
        during(
                UNREPLICATED,
                () -> others.forEach(other -> setFailPoint(other, STOP_FETCHING, "alwaysOn")),
                primary::kill);
        others.forEach(other -> setFailPoint(other, STOP_FETCHING, "off"));
        sleepUninterruptibly(span);
        awaitSuccessor();
        primary.process().start();
    }

    static void setFailPoint(Node member, String name, String mode) {
        Document command = new Document("configureFailPoint", name).append("mode", mode);
        Await.until(
                member + " to take a fail point", () -> member.admin(command).containsKey("ok"));
    }

    private void emptyDisk(Node member) {
        killMachine(member);
        member.wipe();
        hadOldDisk.remove(member);
        Folders.delete(rig.sandbox().stateFolder(member));
        awaitSuccessor();
        member.process().start();
        rig.startAgent(member);
    }

    /** The first time it copies a member's disk, and the next time it puts that copy back. The agent sleeps through it. */
    private void oldDisk(Node member, Child agent) {
        Path copy = rig.savedCopy(group.name());
        agent.pause();
        // A build would go on writing into the folder.
        agent.handle()
                .children()
                .filter(child -> child.info().command().orElse("").endsWith("java"))
                .forEach(ProcessHandle::destroyForcibly);
        sleepUninterruptibly(SERVICE_SETTLES);
        member.kill();
        if (copied == null) {
            VolumeSnapshots.copy(member.dataFolder(), copy);
            copied = member;
        } else {
            VolumeSnapshots.putBack(copy, member.dataFolder());
            copied = null;
            awaitSuccessor();
            hadOldDisk.put(
                    member, Await.value("the newest write in " + group.name(), () -> lastWrite(group.primary())));
        }
        member.process().start();
        agent.resume();
    }

    /** A member that forgot what it acknowledged must not vote until both others hold it, or MongoDB itself loses it. */
    private void awaitSuccessor() {
        Document note = Document.parse("{appendOplogNote: 1, data: {}, writeConcern: {w: 'majority', wtimeout: 5000}}");
        Await.until("a majority write in " + group.name(), () -> {
            try {
                return !group.primary().admin(note).containsKey("writeConcernError");
            } catch (MongoException e) {
                return false;
            }
        });
    }
}
