package cutline.agent;

import com.mongodb.MongoException;
import cutline.agent.RequiredJobs.Duty;
import cutline.archive.Archive;
import cutline.archive.LogPosition;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.ControlSnapshot;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.job.Job;
import cutline.mongo.Access;
import cutline.mongo.Member;
import cutline.mongo.NoOp;
import cutline.owner.AdmittedJob;
import cutline.owner.DeploymentNames;
import cutline.owner.GuardedStore;
import cutline.owner.Lineage;
import cutline.owner.MongoLeadingGroup;
import cutline.owner.MoveNotes;
import cutline.owner.OwnerCheck;
import cutline.owner.OwnerCheck.Verdict;
import cutline.owner.OwnerWatch;
import cutline.owner.Site;
import cutline.owner.Standing;
import cutline.restore.plan.Request;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps an agent from changing a store, and from taking work, while that store's history is not its cluster's. */
final class Admission {
    /** A name for the deployment that a copy of its disks would not have. */
    private static final String DEPLOYMENT_VARIABLE = "CUTLINE_DEPLOYMENT";

    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final Duration WHILE_IN_DOUBT = Duration.ofSeconds(1);
    private static final Duration ONCE_DECIDED = Duration.ofSeconds(20);
    private static final Duration MEMBERS_EVERY = Duration.ofSeconds(2);

    private final Member member;
    private final Member.Place place;
    private final Control control;
    private final Function<StoreAddress, Archive> archives;
    private final Clock clock;
    private final SplitWatch split;
    private final MoveNotes moveNotes;
    private final StateFolder state;
    private final Site site;
    private final @Nullable String deployment = deploymentName();
    private final Map<StoreAddress, Door> doors = new ConcurrentHashMap<>();
    /** Only the latest, or an operator could send the backups to a store that the cluster has left. */
    private volatile @Nullable StoreAddress approved;

    private volatile boolean refusing;
    private boolean announced;
    private @Nullable StoreAddress reviewed;
    private @Nullable UUID judgedSettings;
    private @Nullable Verdict judged;
    private Duration judgedAt = Duration.ZERO;
    private Duration membersSeenAt = Duration.ZERO;

    private record Door(OwnerCheck check, OwnerWatch watch, Archive guarded, StoreWitness witness) {}

    Admission(
            Member member,
            Member.Place place,
            Function<StoreAddress, Archive> archives,
            SplitWatch split,
            StateFolder state,
            Clock clock) {
        this.state = state;
        this.site = new Site(
                member.host(),
                SiteMark.of(Path.of("/"), state.token(member.host())),
                place.group().leads());
        this.split = split;
        this.member = member;
        this.place = place;
        this.control = place.cluster().control();
        this.archives = archives;
        this.clock = clock;
        this.moveNotes = new MoveNotes(
                control,
                place.cluster().storeApproval()::onceAllowed,
                this::newCheck,
                Thread::startVirtualThread,
                clock);
    }

    /** It reads any store, and changes only the cluster's own. */
    Archive archive(StoreAddress address) {
        return door(address).guarded();
    }

    StoreWitness witness(StoreAddress address) {
        return door(address).witness();
    }

    /** Whether the agents are still watching the store, which is no fault of this one. */
    boolean isUndecided(StoreAddress address) {
        return !refusing
                && door(address)
                        .check()
                        .last()
                        .filter(verdict ->
                                verdict.kind() == OwnerCheck.Kind.FORKED || verdict.kind() == OwnerCheck.Kind.ELSEWHERE)
                        .isPresent();
    }

    /** Why the agent stands back from the cluster's store, if it does. */
    private Optional<String> problem(ControlSnapshot controlSnapshot) {
        return controlSnapshot
                .store()
                .flatMap(address -> door(address).check().last())
                .filter(verdict -> !verdict.isOwn())
                .map(Verdict::reason);
    }

    /** An undo that was copied with the disks can never go on, and would keep the lock from every way out. */
    boolean onlyEnds(Operation operation) {
        return refusing && operation.kind() == Operation.Kind.UNDO;
    }

    /** A cluster that stands back still takes up a restore, to refuse it or because it names another store. */
    Map<Duty, Supplier<Job>> admit(Map<Duty, Supplier<Job>> requiredJobs, ControlSnapshot controlSnapshot) {
        OwnerCheck check =
                controlSnapshot.store().map(address -> door(address).check()).orElse(null);
        if (check == null) {
            return requiredJobs;
        }
        boolean open = problem(controlSnapshot).isEmpty();
        Map<Duty, Supplier<Job>> admitted = new HashMap<>();
        requiredJobs.forEach((duty, job) -> {
            Operation operation = Optional.ofNullable(controlSnapshot.operation())
                    .filter(running -> running.id().equals(duty.job()))
                    .orElse(null);
            if (open || (refusing && operation != null && operation.kind() == Operation.Kind.RESTORE)) {
                admitted.put(
                        duty,
                        () -> new AdmittedJob(
                                job.get(), check, operation, readsOtherStore(operation), this::hasPassed));
            } else if (operation != null && onlyEnds(operation) && place.group().leads()) {
                Failure reason = new Failure(problem(controlSnapshot).orElse("the cluster stood back from its store"));
                admitted.put(duty, () -> heldLease -> job.get().fail(heldLease, reason));
            }
        });
        return admitted;
    }

    /** Call it often, from one thread. True if the agent's duties may have changed. */
    boolean review(ControlSnapshot controlSnapshot) {
        if (!announced) {
            new DeploymentNames(control).announce(member.host(), deployment);
            announced = true;
        }
        controlSnapshot.store().ifPresent(this::noticeMove);
        Row<?> settings = controlSnapshot.settings();
        Door door = controlSnapshot.store().map(this::door).orElse(null);
        if (settings == null || door == null) {
            return false;
        }
        StoreWitness witness = door.witness();
        boolean wasProven = witness.isProven();
        witness.lookIfDue(settings.version());
        // What another store holds says nothing about this cluster.
        if (witness.fault().isPresent()) {
            return wasProven;
        }
        boolean changed = isDue(door, settings.version()) && judge(door, settings);
        if (door.check().last().filter(Verdict::isOwn).isPresent()) {
            witness.vote();
        }
        return changed || wasProven != witness.isProven();
    }

    private boolean judge(Door door, Row<?> settings) {
        Verdict before = judged;
        boolean refusedBefore = refusing;
        judgedAt = clock.uptime();
        judged = null;
        Verdict verdict =
                place.group().leads() ? door.watch().look() : door.check().judge();
        refusing = !verdict.isOwn() && Standing.refusal(control).isPresent();
        judged = verdict;
        judgedSettings = settings.version();
        if (!verdict.isOwn() && (before == null || !before.reason().equals(verdict.reason()))) {
            LOG.warn("standing back: {}", verdict.reason());
        }
        return before == null || before.kind() != verdict.kind() || refusedBefore != refusing;
    }

    /** What was judged of the store before counts for nothing should the cluster come back to it, perhaps on other disks. */
    private void noticeMove(StoreAddress current) {
        Door left = reviewed == null || reviewed.equals(current) ? null : doors.remove(reviewed);
        reviewed = current;
        if (place.group().leads()) {
            Optional.ofNullable(left).map(Door::check).ifPresent(moveNotes::sawMoveFrom);
            moveNotes.step();
        }
    }

    /** {@code init} rewrites the settings, also when it takes a store over. */
    private boolean isDue(Door door, UUID settings) {
        Verdict verdict = judged;
        boolean decided = verdict != null
                && (verdict.isOwn() || (refusing && verdict.kind() == OwnerCheck.Kind.COPY))
                && door.check().last().map(Verdict::kind).equals(Optional.of(verdict.kind()))
                && settings.equals(judgedSettings);
        if (clock.since(judgedAt).compareTo(decided ? ONCE_DECIDED : WHILE_IN_DOUBT) >= 0) {
            return true;
        }
        if (!place.group().leads() || clock.since(membersSeenAt).compareTo(MEMBERS_EVERY) < 0) {
            return false;
        }
        membersSeenAt = clock.uptime();
        return door.watch().haveMembersChanged();
    }

    private Door door(StoreAddress address) {
        return doors.computeIfAbsent(address, _ -> {
            Archive archive = archives.apply(address);
            OwnerCheck check = newCheck(address);
            GuardedStore guarded = new GuardedStore(archive.store(), () -> requireOwn(address, check, archive));
            return new Door(
                    check,
                    new OwnerWatch(check, clock, split::requireWhole),
                    new Archive(guarded),
                    new StoreWitness(
                            control,
                            address,
                            guarded,
                            member.host(),
                            new FamiliarFolder(address, state, member.host()),
                            clock));
        });
    }

    private OwnerCheck newCheck(StoreAddress address) {
        return new OwnerCheck(
                address,
                archives.apply(address),
                control,
                new MongoLeadingGroup(place.cluster().config()),
                deployment,
                site);
    }

    private void requireOwn(StoreAddress address, OwnerCheck check, Archive archive) {
        witness(address).fault().ifPresent(fault -> {
            throw new StoreUnavailable(fault.text(), null);
        });
        try {
            requireApproved(address);
            Verdict verdict = check.last().filter(Verdict::isOwn).orElseGet(check::judge);
            if (!verdict.isOwn()) {
                throw new StoreUnavailable(verdict.reason(), null);
            }
        } catch (MongoException configIsAway) {
            // An agent that starts now must still be able to fail a backup. Its own member is then the only witness.
            LogPosition end = archive.log(place.group().id()).tail().state().position();
            if (check.last().isPresent() || end == null || !Lineage.isHeldBy(member.server(), end)) {
                throw configIsAway;
            }
        }
    }

    private void requireApproved(StoreAddress address) {
        if (!address.equals(approved) && !place.cluster().storeApproval().allows(address)) {
            if (!control.requireSettings().store().equals(address)) {
                // The job began before init, and its successor takes the new address.
                throw new Fenced("the store is no longer " + address.describe(), 0);
            }
            throw new Refused("the settings name " + address.describe() + ", which no login with the role "
                    + Access.BACKUP.role() + " has chosen; run 'cutline init --store' as such a user");
        }
        approved = address;
    }

    static boolean readsOtherStore(@Nullable Operation operation) {
        return operation != null
                && operation.kind() == Operation.Kind.RESTORE
                && Records.fromDocument(operation.request(), Request.class).from() != null;
    }

    private static @Nullable String deploymentName() {
        String name = System.getenv(DEPLOYMENT_VARIABLE);
        return name == null || name.isBlank() ? null : name.strip();
    }

    /** A deposed primary may be behind its successor, so only a majority can say no. */
    private boolean hasPassed(ClusterTime time) {
        return NoOp.write(place.primary()).isAfter(time)
                || NoOp.commit(place.primary()).isAfter(time);
    }
}
