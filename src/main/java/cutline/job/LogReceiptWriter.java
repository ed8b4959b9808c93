package cutline.job;

import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.Coverage;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.control.Operation;
import cutline.store.StoreUnavailable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a log holder's {@link LogReceipt}. It tries once for each cut, as the log must go on whatever else is away. */
public final class LogReceiptWriter {
    private static final Logger LOG = LoggerFactory.getLogger(LogReceiptWriter.class);

    private final Archive archive;
    private final HeldLease heldLease;
    private ClusterTime answered;

    public LogReceiptWriter(Archive archive, HeldLease heldLease) {
        this.archive = archive;
        this.heldLease = heldLease;
        this.answered =
                heldLease.saved(LogReceipt.class).orElse(LogReceipt.NONE).cut();
    }

    /** {@code settled} is how far the log is stored. */
    public void step(@Nullable Operation running, ClusterTime settled) {
        ClusterTime cut = running == null ? null : running.cut();
        if (running == null || running.kind() != Operation.Kind.RESTORE || cut == null) {
            // Every renewal would write the old one again.
            answer(ClusterTime.MIN, () -> LogReceipt.NONE);
        } else if (!settled.isBefore(cut)) {
            answer(cut, () -> readBack(running.id(), cut));
        }
    }

    private void answer(ClusterTime cut, Supplier<LogReceipt> receipt) {
        if (cut.equals(answered)) {
            return;
        }
        answered = cut;
        try {
            heldLease.progressed();
            heldLease.save(receipt.get());
        } catch (MongoException | StoreUnavailable | Failure e) {
            LOG.info("gave no receipt for the log: {}", Faults.describe(e));
        }
    }

    private LogReceipt readBack(String operation, ClusterTime cut) {
        GroupView view = archive.group(heldLease.lease().group(), archive.contents());
        Coverage stored = view.coverage();
        return new LogReceipt(
                operation,
                cut,
                stored.epochAt(cut).stream().toList(),
                stored.baseFor(cut).stream().toList(),
                view.log().metadataChanged());
    }
}
