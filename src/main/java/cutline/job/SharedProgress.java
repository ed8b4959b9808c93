package cutline.job;

import cutline.control.Lease;
import cutline.control.Row;
import java.util.List;

/**
 * While a holder waits for other groups, their progress is its own. Otherwise its failed attempts would add up over the
 * whole of a long operation, however far apart they were.
 */
public final class SharedProgress {
    private final HeldLease heldLease;
    private long bytesBefore = Long.MAX_VALUE;

    public SharedProgress(HeldLease heldLease) {
        this.heldLease = heldLease;
    }

    /** Call it at each look, with the operation's leases. */
    public void note(List<Row<Lease>> leases) {
        long bytes = leases.stream()
                .mapToLong(row -> row.value().progress().bytesDone())
                .sum();
        if (bytes > bytesBefore) {
            heldLease.advanced();
        }
        bytesBefore = bytes;
    }
}
