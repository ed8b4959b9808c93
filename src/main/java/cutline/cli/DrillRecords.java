package cutline.cli;

import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.LedgerState;
import cutline.base.Budget;
import cutline.base.Refused;
import cutline.cli.output.Output;
import cutline.control.Control;
import cutline.control.Drills;
import cutline.control.Lease;
import cutline.drill.DrillResult;
import cutline.hardware.ProcessorProbe;
import cutline.local.BuildCost;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.store.StoreAddress;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a drill asks of the cluster whose store it reads, and tells it. It connects anew each time, as hours lie between. */
record DrillRecords(ClusterOption cluster, Output output) {
    private static final String JOB = "drill";
    /** They go into one row. */
    private static final int MOST_INDEXES = 1000;

    /** Empty without a cluster. A drill of any other store, even a copy, says nothing of the one that a restore would read. */
    static Optional<DrillRecords> of(ClusterOption cluster, StoreAddress address, Archive archive, Output output) {
        if (!cluster.isGiven()) {
            return Optional.empty();
        }
        if (cluster.read(connected -> isOwn(connected.control(), address, archive))) {
            return Optional.of(new DrillRecords(cluster, output));
        }
        String why = address.describe() + " is not the present store of that cluster";
        if (cluster.isTyped()) {
            throw new Refused(why + ", so a drill of it cannot be recorded there; leave out --cluster or --from");
        }
        output.note("The drill will not be recorded, as " + why + ".");
        return Optional.empty();
    }

    /** By shard. It lacks those that have never been proved. */
    Map<String, Instant> provedAt() {
        Map<String, Instant> proved = new HashMap<>();
        cluster.read(connected -> new Drills(connected.control()).list())
                .forEach(latest -> Optional.ofNullable(latest.provedAt())
                        .ifPresent(at -> proved.put(latest.trial().shard(), at)));
        return proved;
    }

    /** False if the cluster could not be told, which must not hide the result. */
    boolean add(DrillResult result) {
        try (Cluster connected = Failovers.outlast(cluster::connect)) {
            Drills.Trial trial = new Drills.Trial(
                    result.shard(),
                    result.time(),
                    result.bytes(),
                    result.took(),
                    result.restoring(),
                    result.isEqual(),
                    User.on(connected),
                    build(result.build()),
                    result.unwritten().stream().limit(MOST_INDEXES).toList());
            Failovers.outlast(() -> {
                new Drills(connected.control()).add(trial);
                return trial;
            });
            String event = (trial.equal() ? "a drill proved " : "a drill failed to prove ") + trial.shard() + " at "
                    + trial.time().describe();
            connected.control().cappedTables().audit(JOB, trial.by(), event, null);
            return true;
        } catch (MongoException e) {
            output.note("cutline: the result could not be recorded in the cluster: "
                    + Errors.withoutPasswords(Errors.explain(e)));
            return false;
        }
    }

    private static Drills.@Nullable Build build(BuildCost cost) {
        if (cost.bytes() == 0) {
            return null;
        }
        double speed = ProcessorProbe.speed(Budget.ofProcess().processors());
        return new Drills.Build(speed * (double) cost.processor().toMillis() / 1000, cost.bytes());
    }

    /** Another cluster's store can have the same name at another endpoint. One with no backup is refused later, for that. */
    private static boolean isOwn(Control control, StoreAddress address, Archive archive) {
        LedgerState ledger = archive.contents();
        return address.asOf() == null
                && control.requireSettings().store().isSameFolder(address)
                && (ledger.lastDone().isEmpty()
                        || control.leases().of(Lease.LOG).stream()
                                .map(row -> row.value().group())
                                .anyMatch(ledger.groups()::contains));
    }
}
