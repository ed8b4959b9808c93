package cutline.cli;

import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.backup.Ending;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.cli.output.Progress;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.monitor.Running;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows one backup or restore to its end. It only reads, so stopping it stops nothing. */
final class Waiter {
    private static final long SHORTEST_PAUSE_MS = 20;
    private static final long LONGEST_PAUSE_MS = 500;
    /** Looking at intervals of a hundredth of the time so far adds at most that share to the wait. */
    private static final int LOOKS = 100;

    private final Control control;
    private final Function<StoreAddress, ObjectStore> stores;
    private final Clock clock;
    private final Progress progress;
    private final String id;
    private Optional<StoreAddress> store = Optional.empty();
    private boolean begun;
    private boolean configAnswers = true;

    Waiter(Control control, Function<StoreAddress, ObjectStore> stores, Clock clock, Progress progress, String id) {
        this.control = control;
        this.stores = stores;
        this.clock = clock;
        this.progress = progress;
        this.id = id;
    }

    /** {@code knownStore} is where to look if the config group is lost before it has been asked. */
    Result await(@Nullable StoreAddress knownStore) {
        store = Optional.ofNullable(knownStore);
        Duration start = clock.uptime();
        while (true) {
            Optional<Result> result = look();
            if (result.isPresent()) {
                return result.get();
            }
            long pause = clock.since(start).toMillis() / LOOKS;
            clock.sleep(Duration.ofMillis(Math.clamp(pause, SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS)));
        }
    }

    private Optional<Result> look() {
        try {
            Optional<Result> result = begun ? askControl() : firstLook();
            configAnswers = true;
            return result;
        } catch (MongoException e) {
            if (!Failovers.mayPass(e)) {
                throw e;
            }
            if (configAnswers) {
                progress.say("The config group does not answer; still waiting for " + id + ".");
                configAnswers = false;
            }
            return askStoreIfUp();
        }
    }

    /** The lock is read before the result, because a result is written before the lock is released. */
    private Optional<Result> firstLook() {
        if (store.isEmpty()) {
            store = control.settings().value(Rows.ONLY).map(Settings::store);
        }
        begun = running().isPresent();
        if (begun) {
            return askControl();
        }
        return Optional.of(control.operations()
                .result(id)
                .or(this::askStore)
                .orElseThrow(() -> new Failure("there is no backup or restore '" + id
                        + "'; 'cutline list' and 'cutline events' show the ids")));
    }

    private Optional<Result> askControl() {
        Optional<Result> result = control.operations().result(id);
        if (result.isEmpty() && progress.due()) {
            running().ifPresent(operation -> {
                Running now = Running.of(operation, control.leases().of(id));
                progress.update(now.doing(), now.bytesDone(), now.bytesTotal());
            });
        }
        return result;
    }

    private Optional<Operation> running() {
        return control.operations().running().filter(operation -> operation.id().equals(id));
    }

    private Optional<Result> askStoreIfUp() {
        try {
            return askStore();
        } catch (StoreUnavailable alsoDown) {
            return Optional.empty();
        }
    }

    private Optional<Result> askStore() {
        return store.flatMap(address -> {
            try (ObjectStore opened = stores.apply(address)) {
                return new Archive(opened).outcome(id).map(Ending::resultOf);
            }
        });
    }
}
