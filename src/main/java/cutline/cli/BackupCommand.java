package cutline.cli;

import cutline.backup.BackupRequest;
import cutline.backup.Backups;
import cutline.cli.input.Converters;
import cutline.cli.output.Output;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.store.StoreAddress;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description = {
            "Back up the cluster, and wait.",
            "The first backup copies everything. Later ones cost only what changed."
        },
        footer = {"%nExamples:", "  cutline backup", "  cutline backup --full --max-rate 20MB --no-wait"})
final class BackupCommand implements Callable<Integer> {
    @Option(names = "--full", description = "Copy everything from the database again.")
    boolean full;

    @Option(
            names = "--max-rate",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description =
                    "The most that each group reads in a second, like 20MB. Default: as much as clients' writes leave.")
    long bytesPerSecond;

    @Option(names = "--no-wait", description = "Print the backup's id and return.")
    boolean noWait;

    @Mixin
    HoldOptions holding;

    @Mixin
    LockWait lockWait;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    /** Returns the new backup's id. */
    static String start(Cluster cluster, BackupRequest request) {
        Control control = cluster.control();
        Instant now = Instant.now();
        Operation backup = Backups.operation(Operation.newId(now), User.on(cluster), now, request);
        Failovers.outlast(() -> {
            Backups.prepare(control);
            return backup;
        });
        Orders.place(control, backup, "");
        return backup.id();
    }

    @Override
    public Integer call() {
        BackupRequest request = new BackupRequest(full, bytesPerSecond, holding.hold());
        try (Cluster connected = cluster.connect()) {
            Control control = connected.control();
            StoreAddress store = Failovers.outlast(control::requireSettings).store();
            String id = lockWait.outlast(output, () -> start(connected, request));
            if (noWait) {
                return Outcomes.running(output, id, null);
            }
            output.note("Started backup " + id + ". It goes on if you stop waiting; 'cutline cancel' ends it.");
            return Outcomes.await(output, connected, id, store);
        }
    }
}
