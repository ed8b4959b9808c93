package cutline.agent;

import com.github.luben.zstd.Zstd;
import com.mongodb.MongoException;
import cutline.agent.RequiredJobs.Duty;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.TemporaryFolder;
import cutline.control.AgentFault;
import cutline.control.ControlSnapshot;
import cutline.control.FailedAttempts;
import cutline.control.Operation;
import cutline.job.AgentContext;
import cutline.job.Faults;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.mongo.Release;
import cutline.mongo.ServerErrors;
import cutline.restore.plan.Request;
import cutline.run.LocalFile;
import cutline.store.StoreAddress;
import cutline.store.StoreCheck;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proves that the agent has what its jobs need by trying each thing: at start, every minute, and after a job has failed. */
final class Readiness {
    private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);
    private static final Duration WHILE_WELL = Duration.ofMinutes(1);
    private static final Duration WHILE_FAULTY = Duration.ofSeconds(2);
    private static final AgentFault UNTRIED = AgentFault.other("it has yet to try the store");
    private static final int TRIAL_FILE_BYTES = 1 << 20;
    /**
     * All agents share them, so that one which dies during its trial leaves nothing behind for ever. In a bucket with versioning a
     * single key would gather millions of versions, and Amazon then throttles the bucket.
     */
    private static final int TRIAL_KEYS = 4096;

    /** Each fault is empty if its trial passed. {@code store} is the one that was tried. */
    private record Proof(
            Optional<StoreAddress> store,
            Optional<AgentFault> local,
            Optional<AgentFault> reading,
            Optional<AgentFault> writing) {
        Optional<AgentFault> fault() {
            return local.or(() -> reading).or(() -> writing);
        }
    }

    private final AgentContext context;
    private final Admission admission;
    private final Runnable logIn;
    private final Runnable wake;
    private volatile @Nullable Proof proof;
    private volatile boolean inDoubt;
    private Duration provedAt = Duration.ZERO;

    /** {@code logIn} opens a new connection to the member, since those that are open outlive a changed password. */
    Readiness(AgentContext context, Admission admission, Runnable logIn, Runnable wake) {
        this.context = context;
        this.admission = admission;
        this.logIn = logIn;
        this.wake = wake;
    }

    /** Empty also before the first proof. */
    Optional<AgentFault> fault() {
        return witness()
                .flatMap(StoreWitness::fault)
                .or(() -> Optional.ofNullable(proof).flatMap(Proof::fault));
    }

    /** Why the agent should leave {@code duty} to its peers. A restore must not need more of the store than it reads. */
    Optional<AgentFault> obstacleTo(Duty duty) {
        Proof last = proof;
        ControlSnapshot controlSnapshot = context.controlSnapshot().get();
        Operation operation = controlSnapshot.operation();
        boolean restores = operation != null
                && operation.kind() == Operation.Kind.RESTORE
                && operation.id().equals(duty.job());
        if (last == null || (!restores && !last.store().equals(controlSnapshot.store()))) {
            return Optional.of(UNTRIED);
        }
        if (operation != null && operation.id().equals(duty.job()) && admission.onlyEnds(operation)) {
            return last.local();
        }
        if (operation == null || !restores) {
            return last.fault().or(() -> storeUnless(StoreWitness::isProven));
        }
        return operation.requestAs(Request.class).from() == null
                ? last.local().or(last::reading).or(() -> storeUnless(StoreWitness::matches))
                : last.local();
    }

    /** A refusal ends the whole operation, so one that comes from this agent's own key file only ends its attempt. */
    Job blamingItself(Duty duty, Job job) {
        return new Job() {
            @Override
            public void run(HeldLease heldLease) {
                try {
                    job.run(heldLease);
                } catch (Refused refused) {
                    requireKeyFor(duty);
                    throw refused;
                }
            }

            @Override
            public Duration patienceWith(FailedAttempts attempts) {
                return job.patienceWith(attempts);
            }

            @Override
            public void fail(HeldLease heldLease, Failure failure) {
                job.fail(heldLease, failure);
            }
        };
    }

    private void requireKeyFor(Duty duty) {
        ControlSnapshot controlSnapshot = context.controlSnapshot().get();
        Operation operation = controlSnapshot.operation();
        if (operation == null
                || !operation.id().equals(duty.job())
                || admission.onlyEnds(operation)
                || Admission.readsOtherStore(operation)) {
            return;
        }
        try {
            controlSnapshot.store().map(context::archive).ifPresent(this::read);
        } catch (Refused ownFault) {
            throw new StoreUnavailable(String.valueOf(ownFault.getMessage()), ownFault);
        } catch (StoreUnavailable unknown) {
            LOG.debug("could not try the key", unknown);
        }
    }

    /** It is no fault, as an agent with one does not vote on the folder. */
    Optional<String> warning() {
        return witness().flatMap(StoreWitness::doubt);
    }

    void doubt() {
        inDoubt = true;
    }

    static long temporaryBytes() {
        return TemporaryFolder.path().toFile().getUsableSpace();
    }

    void proveIfDue() {
        Optional<StoreAddress> store = context.controlSnapshot().get().store();
        Proof last = proof;
        Duration interval = inDoubt || fault().isPresent() ? WHILE_FAULTY : WHILE_WELL;
        if (last != null
                && last.store().equals(store)
                && context.clock().since(provedAt).compareTo(interval) < 0) {
            return;
        }
        inDoubt = false;
        Optional<AgentFault> before = Optional.ofNullable(last).flatMap(Proof::fault);
        Optional<AgentFault> local = faultOf("", Readiness::useTemporaryFolder)
                .or(() -> faultOf("cannot load the zstd library: ", () -> Zstd.compress(new byte[1])))
                .or(this::failedLogin);
        // A restore from another store need not wait for one that does not answer.
        proof = last == null
                ? new Proof(Optional.empty(), local, Optional.empty(), Optional.empty())
                : new Proof(last.store(), local, last.reading(), last.writing());
        Optional<AgentFault> reading = store.flatMap(
                address -> faultOf("", () -> read(context.archive(address))).or(admission.witness(address)::fault));
        Optional<AgentFault> writing = store.filter(_ -> reading.isEmpty() && local.isEmpty())
                .flatMap(address ->
                        faultOf("", () -> write(context.archive(address))).filter(_ -> !admission.isUndecided(address)))
                .or(this::unknownRelease);
        proof = new Proof(store, local, reading, writing);
        provedAt = context.clock().uptime();
        if (!fault().equals(before)) {
            fault().ifPresentOrElse(
                            fault -> LOG.warn("takes no work: {}", fault.text()), () -> LOG.info("can work again"));
        }
        wake.run();
    }

    /** The ledger may stay under an old key for hours, so the key file must also open what peers wrote last. */
    private void read(Archive archive) {
        Optional<Group> leading = archive.ledger().read().leadingGroup();
        try {
            Stream.concat(leading.stream(), Stream.of(context.group()))
                    .map(Group::id)
                    .distinct()
                    .forEach(group -> archive.log(group).tail());
        } catch (Damaged noFaultOfThisAgent) {
            LOG.debug("could not try the key", noFaultOfThisAgent);
        }
    }

    private Optional<StoreWitness> witness() {
        return context.controlSnapshot().get().store().map(admission::witness);
    }

    private Optional<AgentFault> storeUnless(Predicate<StoreWitness> suffices) {
        return witness()
                .filter(suffices.negate())
                .map(witness -> witness.fault().orElse(UNTRIED));
    }

    /** Peers whose members have yet to be upgraded then do the work. */
    private Optional<AgentFault> unknownRelease() {
        try {
            return faultOf("", Release.of(context.member().server())::requireKnown);
        } catch (MongoException e) {
            LOG.debug("could not ask for the member's release", e);
            return Optional.empty();
        }
    }

    private Optional<AgentFault> failedLogin() {
        try {
            logIn.run();
        } catch (MongoException e) {
            if (ServerErrors.isRefusedLogin(e)) {
                return Optional.of(AgentFault.other(Faults.describe(e)));
            }
            LOG.debug("could not try the login", e);
        }
        return Optional.empty();
    }

    private static void useTemporaryFolder() {
        try (LocalFile file = new LocalFile()) {
            file.append(new byte[TRIAL_FILE_BYTES]);
        }
    }

    static void write(Archive archive) {
        archive.ledger().read().requireWritable();
        String key = StoreCheck.FOLDER + "agents-" + ThreadLocalRandom.current().nextInt(TRIAL_KEYS);
        archive.store().putIfAbsent(key, new byte[1]);
        archive.store().delete(key);
    }

    private static Optional<AgentFault> faultOf(String prefix, Runnable trial) {
        try {
            trial.run();
            return Optional.empty();
        } catch (RuntimeException | LinkageError e) {
            AgentFault.Kind kind =
                    StoreUnavailable.isFailedCall(e) ? AgentFault.Kind.STORE_CALL : AgentFault.Kind.OTHER;
            return Optional.of(new AgentFault(kind, prefix + Faults.describe(e)));
        }
    }
}
