package cutline.job;

import cutline.archive.Base;
import cutline.archive.Coverage;
import cutline.archive.Epoch;
import cutline.archive.Window;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.Row;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a log's holder found in the store once its log had passed a restore's cut. It is saved in the log's lease, so the
 * leader learns of every group in one read. A missing one costs only time, as the leader then reads the store itself.
 *
 * @param epochs the one that has {@code cut}, if any
 * @param bases the one from which the log leads there, if any
 * @param metadataChanged as in {@link cutline.archive.LogState}
 */
public record LogReceipt(
        String operation,
        ClusterTime cut,
        List<Epoch> epochs,
        List<Base> bases,
        @Nullable ClusterTime metadataChanged) {
    static final LogReceipt NONE = new LogReceipt("", ClusterTime.MIN, List.of(), List.of(), null);

    /** Only the store tells a slow log from one that has ended. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** Asking a store that throttles would take the requests that the logs need. */
    private static final Duration THROTTLED_PATIENCE = Duration.ofSeconds(30);

    /** Whether the receipts for {@code heldLease}'s restore soon show every group stored through {@code time}. */
    public static boolean awaitAll(
            Control control, ObjectStore store, ClusterTime time, HeldLease heldLease, Clock clock) {
        return await(control, store, time, heldLease, clock).isPresent();
    }

    /** The same, and whether they show that no group has had a new base or a change of metadata after {@code since}. */
    public static boolean awaitUnchanged(
            Control control, ObjectStore store, ClusterTime since, ClusterTime time, HeldLease heldLease, Clock clock) {
        return await(control, store, time, heldLease, clock)
                .filter(all -> all.stream().allMatch(receipt -> receipt.isUnchangedSince(since)))
                .isPresent();
    }

    private boolean isUnchangedSince(ClusterTime since) {
        return metadataChanged != null
                && !metadataChanged.isAfter(since)
                && bases.stream().anyMatch(base -> !base.time().isAfter(since));
    }

    private static Optional<List<LogReceipt>> await(
            Control control, ObjectStore store, ClusterTime time, HeldLease heldLease, Clock clock) {
        Duration began = clock.uptime();
        PollBackoff backoff = new PollBackoff(heldLease, clock);
        while (true) {
            List<Row<Lease>> logs = control.leases().of(Lease.LOG);
            List<LogReceipt> receipts = new ArrayList<>();
            List<Coverage> vouched = new ArrayList<>();
            for (Row<Lease> log : logs) {
                log.value()
                        .saved(LogReceipt.class)
                        .filter(receipt ->
                                receipt.operation.equals(heldLease.lease().job()))
                        .ifPresent(receipt -> {
                            receipts.add(receipt);
                            vouched.add(new Coverage(log.value().group(), receipt.epochs, receipt.bases));
                        });
            }
            if (new Window(vouched, ClusterTime.MIN, List.of()).contains(time)) {
                return Optional.of(receipts);
            }
            if (logs.isEmpty()
                    || vouched.stream().anyMatch(group -> group.bases().isEmpty())
                    || clock.since(began).compareTo(store.isThrottling() ? THROTTLED_PATIENCE : PATIENCE) > 0) {
                return Optional.empty();
            }
            backoff.pause("waiting for the log to reach the present");
        }
    }
}
