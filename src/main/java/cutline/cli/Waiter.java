package cutline.cli;

import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.Outcome;
import cutline.backup.AbandonedBackups;
import cutline.backup.BackupFinisher;
import cutline.backup.LogStillness;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.cli.output.ProgressLine;
import cutline.control.Control;
import cutline.control.LiveAgents;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.mongo.ServerErrors;
import cutline.monitor.Running;
import cutline.restore.protocol.Verdicts;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows one backup or restore to its end. Stopping it stops nothing. */
final class Waiter {
    private static final long SHORTEST_PAUSE_MS = 20;
    private static final long LONGEST_PAUSE_MS = 500;
    /** Somebody waits to open the cluster. */
    private static final long LONGEST_PAUSE_IN_A_RESTORE_MS = 100;
    /** Looking at intervals of a hundredth of the time so far adds at most that share to the wait. */
    private static final int LOOKS = 100;

    /** Longer than any election. A backup's outcome is in the store too, and there it is followed for as long as that answers and the log moves. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(75);

    private static final Duration CHECK_EXPIRY_EVERY = Duration.ofSeconds(5);

    private final Control control;
    private final Function<StoreAddress, ObjectStore> stores;
    private final Clock clock;
    private final ProgressLine progress;
    private final String id;
    private Optional<StoreAddress> store = Optional.empty();
    private boolean begun;
    private boolean isBackup;
    private boolean isRestore;
    private boolean configAnswers = true;
    private Duration lastHeard;
    private Duration expiryCheckedAt;
    private LogStillness stillness;

    Waiter(Control control, Function<StoreAddress, ObjectStore> stores, Clock clock, ProgressLine progress, String id) {
        this.control = control;
        this.lastHeard = clock.uptime();
        this.expiryCheckedAt = lastHeard;
        this.stillness = new LogStillness(clock);
        this.stores = stores;
        this.clock = clock;
        this.progress = progress;
        this.id = id;
    }

    /** {@code knownStore} is where to look if the config group is lost before it has been asked. */
    Result await(@Nullable StoreAddress knownStore) {
        store = Optional.ofNullable(knownStore);
        isBackup = store.isPresent();
        Duration start = clock.uptime();
        while (true) {
            Optional<Result> result = look();
            if (result.isPresent()) {
                return result.get();
            }
            long pause = clock.since(start).toMillis() / LOOKS;
            clock.sleep(Duration.ofMillis(Math.clamp(
                    pause,
                    SHORTEST_PAUSE_MS,
                    isRestore && configAnswers ? LONGEST_PAUSE_IN_A_RESTORE_MS : LONGEST_PAUSE_MS)));
        }
    }

    private Optional<Result> look() {
        try {
            Optional<Result> result = begun ? askControl() : firstLook();
            configAnswers = true;
            lastHeard = clock.uptime();
            return result;
        } catch (MongoException e) {
            if (!ServerErrors.passes(e)) {
                throw e;
            }
            if (clock.since(lastHeard).compareTo(LONGEST_SILENCE) > 0) {
                throw new UnknownOutcome(
                        id, "the cluster has not answered at this address for " + Units.span(LONGEST_SILENCE));
            }
            if (configAnswers) {
                progress.say("The config group does not answer; still waiting for " + id + ".");
                configAnswers = false;
                stillness = new LogStillness(clock);
            }
            return askStoreIfUp();
        }
    }

    /** The lock is read before the result, because a result is written before the lock is released. */
    private Optional<Result> firstLook() {
        if (store.isEmpty()) {
            store = control.settings().value(Rows.ONLY).map(Settings::store);
        }
        Optional<Operation> running = running().or(this::runningOnceRequestsAreVoid);
        begun = running.isPresent();
        if (begun) {
            isBackup = running.get().kind() == Operation.Kind.BACKUP;
            isRestore = running.get().kind() == Operation.Kind.RESTORE;
            return askControl();
        }
        return Optional.of(control.operations()
                .result(id)
                .or(this::askStore)
                .orElseThrow(() -> new Failure("there is no backup or restore '" + id
                        + "'; 'cutline list' and 'cutline events' show the ids")));
    }

    /** "There is no such operation" has to stay true, and only a write shows that a read is not stale. */
    private Optional<Operation> runningOnceRequestsAreVoid() {
        if (control.operations().hasEnded(id)) {
            return Optional.empty();
        }
        control.awaitCommits();
        control.operations().voidRequests();
        return running();
    }

    private Optional<Result> askControl() {
        Optional<Result> result = control.operations().result(id);
        if (result.isEmpty() && progress.due()) {
            running().ifPresent(operation -> {
                Running now = Running.of(control, operation, control.leases().of(id));
                if (operation.kind() == Operation.Kind.RESTORE) {
                    progress.update(now.doing(), now.bytesDone(), now.bytesTotal(), () -> now.timeLeft(clock.now()));
                } else {
                    progress.update(now.doing(), now.bytesDone(), now.bytesTotal());
                }
            });
        }
        if (result.isEmpty() && clock.since(expiryCheckedAt).compareTo(CHECK_EXPIRY_EVERY) > 0) {
            expiryCheckedAt = clock.uptime();
            running()
                    .filter(operation -> operation.kind() == Operation.Kind.RESTORE)
                    .ifPresent(new Verdicts(control)::expireIfUnclaimed);
            running()
                    .filter(operation -> operation.kind() == Operation.Kind.BACKUP)
                    .ifPresent(_ -> new AbandonedBackups(control).abandonIfUnattended(id, clock.now()));
            if (isBackup && new AbandonedBackups(control).awaitsStore(id)) {
                throw new UnknownOutcome(id, "it was stopped at its cut while the store was away");
            }
            if (isBackup && LiveAgents.of(control).in(Group::leads).all().isEmpty()) {
                return askStoreIfReadable();
            }
        }
        return result;
    }

    private Optional<Operation> running() {
        return control.operations().running().filter(operation -> operation.id().equals(id));
    }

    /** A config primary that cannot commit still answers reads. They show no heartbeat, and never the backup's result. */
    private Optional<Result> askStoreIfReadable() {
        try {
            return askStore();
        } catch (StoreUnavailable | Failure _) {
            return Optional.empty(); // Waiting takes no credentials for the store.
        }
    }

    private Optional<Result> askStoreIfUp() {
        try {
            Optional<Result> result = askStore().or(this::failIfClusterIsGone);
            if (isBackup && store.isPresent()) {
                lastHeard = clock.uptime();
            }
            return result;
        } catch (StoreUnavailable alsoDown) {
            return Optional.empty();
        }
    }

    /** No agent is left to do it. The first outcome stands, so this is safe whatever the truth is. */
    private Optional<Result> failIfClusterIsGone() {
        return inStore(archive -> {
            if (!isBackup || !stillness.hasLasted(archive)) {
                return Optional.empty();
            }
            return Optional.of(archive.decide(
                    Outcome.failed(id, LogStillness.describe() + ", and the cluster does not answer", clock.now())));
        });
    }

    private Optional<Result> askStore() {
        return inStore(archive -> archive.outcome(id));
    }

    private Optional<Result> inStore(Function<Archive, Optional<Outcome>> ask) {
        return store.flatMap(address -> {
            try (ObjectStore opened = stores.apply(address)) {
                return ask.apply(new Archive(opened)).map(BackupFinisher::resultOf);
            }
        });
    }
}
