package cutline.cli;

import cutline.agent.RequiredJobs;
import cutline.archive.Archive;
import cutline.archive.Outcome;
import cutline.backup.AbandonedBackups;
import cutline.backup.Backups;
import cutline.base.NewerRelease;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.base.Units;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.monitor.Topology;
import cutline.owner.Standing;
import cutline.owner.StoreOwnership;
import cutline.rebuild.Rebuilds;
import cutline.restore.Restores;
import cutline.restore.deferred.DeferredIndexes;
import cutline.standby.protocol.StandbyOrders;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import cutline.undo.Undos;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cancel",
        description = {
            "End the running backup, restore or undo as failed.",
            "A restore that has begun to change live data cannot be cancelled."
        },
        footer = {"%nExample:", "  cutline cancel"})
final class CancelCommand implements Runnable {
    private static final int STORE_PATIENCE_SECONDS = 25;

    @Parameters(paramLabel = "ID", arity = "0..1", description = "Cancel only if this is what is running.")
    @Nullable
    String id;

    @Option(names = "--indexes", description = "Instead, give up the indexes that restores have deferred.")
    boolean indexes;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (indexes) {
            giveUpIndexes();
            return;
        }
        try (Cluster connected = cluster.connect();
                OpenStores stores = new OpenStores()) {
            Control control = connected.control();
            Operation operation = Failovers.outlast(() -> {
                        // A request that is still on its way is cancelled too.
                        control.operations().voidRequests();
                        return control.operations().running();
                    })
                    .orElseThrow(() -> new Refused("no backup or restore is running"));
            if (id != null && !id.strip().equals(operation.id())) {
                throw new Refused("'" + id + "' is not running; " + operation.describe() + " is");
            }
            Result result = Failovers.outlast(() -> cancel(operation, connected, stores));
            if (result.done()) {
                throw new Refused(operation.kind().label() + " " + operation.id() + " finished first");
            }
            String part = operation.kind() == Operation.Kind.STANDBY ? "the promotion of " : "";
            output.result(Outcomes.json(result), "Cancelled " + part + operation.describe() + ".");
        }
    }

    private void giveUpIndexes() {
        if (id != null) {
            throw new WrongUsage("--indexes takes no id");
        }
        try (Cluster connected = cluster.connect()) {
            List<String> givenUp = Failovers.outlast(new DeferredIndexes(connected.control())::giveUp).stream()
                    .flatMap(deferral -> deferral.describe().stream())
                    .toList();
            if (givenUp.isEmpty()) {
                throw new Refused("no index is deferred");
            }
            connected
                    .control()
                    .cappedTables()
                    .audit("cancel", User.on(connected), "gave up the deferred index " + Units.some(givenUp), null);
            output.result(
                    Json.object("givenUp", givenUp),
                    "Gave up the index " + String.join(", ", givenUp)
                            + ". A build that is running goes on until you drop its index.");
        }
    }

    private static Result cancel(Operation operation, Cluster connected, OpenStores stores) {
        Control control = connected.control();
        try {
            RequiredJobs.requireUnderstood(operation);
        } catch (NewerRelease unknown) {
            return cancelUnbegun(operation, connected, unknown);
        }
        // A copy of a cluster has the original's operation, which must go on there.
        return switch (operation.kind()) {
            case BACKUP -> cancelBackup(operation.id(), connected, stores);
            case RESTORE ->
                new Restores(
                                connected,
                                address -> new StoreOwnership(connected, address, stores.apply(address)).guarded(),
                                new SystemClock())
                        .cancel(operation, User.on(connected));
            case UNDO -> Undos.cancel(control, operation, User.on(connected), new SystemClock());
            case REBUILD -> Rebuilds.cancel(control, operation, User.on(connected));
            case STANDBY -> new StandbyOrders(control, operation.id()).cancel(User.on(connected));
            case VACANCY, UNKNOWN -> throw new IllegalStateException("no release understands " + operation.describe());
        };
    }

    private static Result cancelBackup(String id, Cluster connected, OpenStores stores) {
        Control control = connected.control();
        StoreAddress own = control.requireSettings().store();
        try {
            return unlessStoreHangs(
                    own,
                    () -> new StoreOwnership(connected, own, stores.apply(own))
                                    .refusal()
                                    .isPresent()
                            ? Standing.refuseBackup(control, id, "cancelled by " + User.on(connected))
                            : cancelInStore(id, connected, stores.apply(own)));
        } catch (StoreUnavailable away) {
            return new AbandonedBackups(control)
                    .abandon(Outcome.cancelledBy(id, User.on(connected), Instant.now()))
                    .orElseThrow(() -> new UnknownOutcome(
                            id,
                            "it is stopped and the lock is free, but it had reached its cut, and only the store can"
                                    + " tell whether it finished first: " + away.getMessage()));
        }
    }

    /** A store's own patience is minutes, and a restore from another store may be waiting for the lock. */
    private static Result unlessStoreHangs(StoreAddress store, Supplier<Result> work) {
        FutureTask<Result> task = new FutureTask<>(work::get);
        Thread.startVirtualThread(task);
        try {
            return task.get(STORE_PATIENCE_SECONDS, TimeUnit.SECONDS);
        } catch (TimeoutException e) {
            throw new StoreUnavailable(store.describe() + " did not answer in " + STORE_PATIENCE_SECONDS + " s", e);
        } catch (ExecutionException e) {
            throw Parallel.thrownBy(e);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        } finally {
            task.cancel(true);
        }
    }

    private static Result cancelInStore(String id, Cluster connected, Archive archive) {
        Result result = Backups.cancel(connected.control(), archive, id, User.on(connected), Instant.now());
        if (archive.outcome(id).filter(Outcome::failedByItself).isPresent()) {
            throw new Refused("backup " + id + " failed first: " + result.reason());
        }
        return result;
    }

    /** Only its leader changes anything, so until it has one there is nothing to undo. */
    private static Result cancelUnbegun(Operation operation, Cluster connected, NewerRelease unknown) {
        Control control = connected.control();
        if (!control.leases().forestall(operation.id(), Topology.leadingGroup(connected))) {
            throw new Refused(
                    "a newer agent has begun it, so only that release can cancel it: " + unknown.getMessage());
        }
        return control.operations()
                .finish(new Result(
                        operation.id(), operation.kind(), false, null, "cancelled by " + User.on(connected), 0, 0));
    }
}
