package cutline.control;

import cutline.store.StoreAddress;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one read tells an agent: the settings, the running operation, a request to measure that still stands, and its own group's leases, late members and errands. The leading group hears of every group's late members. */
public record ControlSnapshot(
        @Nullable Row<Settings> settings,
        BackupRules rules,
        @Nullable Operation operation,
        List<Row<Lease>> leases,
        boolean hasLateMembers,
        boolean hasErrands,
        @Nullable ProbeRequest probeRequest) {
    public static final ControlSnapshot EMPTY = new ControlSnapshot(null, BackupRules.NONE, null, List.of());

    public ControlSnapshot(
            @Nullable Row<Settings> settings,
            BackupRules rules,
            @Nullable Operation operation,
            List<Row<Lease>> leases) {
        this(settings, rules, operation, leases, false, false, null);
    }

    public Optional<StoreAddress> store() {
        return Optional.ofNullable(settings).map(row -> row.value().store());
    }

    public boolean isRestoring() {
        return operation != null && operation.kind() == Operation.Kind.RESTORE;
    }

    public Optional<Row<Lease>> lease(String job) {
        return leases.stream().filter(row -> row.value().job().equals(job)).findAny();
    }
}
