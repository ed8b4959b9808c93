package cutline.cli;

import cutline.backup.Backups;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.cli.output.Output;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.mongo.Cluster;
import cutline.restore.Restores;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "cancel",
        description = {
            "End the running backup or restore as failed.",
            "A restore that has begun to change live data cannot be cancelled."
        },
        footer = {"%nExample:", "  cutline cancel"})
final class CancelCommand implements Runnable {
    @Parameters(paramLabel = "ID", arity = "0..1", description = "Cancel only if this is what is running.")
    @Nullable
    String id;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        try (Cluster connected = cluster.connect();
                OpenStores stores = new OpenStores()) {
            Control control = connected.control();
            Operation operation = Failovers.outlast(control.operations()::running)
                    .orElseThrow(() -> new Refused("no backup or restore is running"));
            if (id != null && !id.strip().equals(operation.id())) {
                throw new Refused("'" + id + "' is not running; " + operation.describe() + " is");
            }
            Result result = Failovers.outlast(() -> cancel(operation, connected, stores));
            if (result.done()) {
                throw new Refused(operation.kind().label() + " " + operation.id() + " finished first");
            }
            output.result(Outcomes.json(result), "Cancelled " + operation.describe() + ".");
        }
    }

    private static Result cancel(Operation operation, Cluster connected, OpenStores stores) {
        Control control = connected.control();
        return switch (operation.kind()) {
            case BACKUP ->
                Backups.cancel(
                        control,
                        stores.apply(control.requireSettings().store()),
                        operation.id(),
                        User.name(),
                        Instant.now());
            case RESTORE -> new Restores(connected, stores, new SystemClock()).cancel(operation, User.name());
        };
    }
}
