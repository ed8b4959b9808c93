package cutline.job;

import cutline.archive.Group;
import cutline.control.Control;
import cutline.control.Errand;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Sealing;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An agent's side of its group's {@link Errand}s. It does one at a time, and stops when the command has gone. */
public final class ErrandRunner {
    private static final Logger LOG = LoggerFactory.getLogger(ErrandRunner.class);

    private final Control control;
    private final Rows<Errand> rows;
    private final String host;
    private final Supplier<Sealing> sealings;
    private final Map<String, ErrandKind.Work> kinds;
    private @Nullable Taken taken;

    private record Taken(String id, AtomicLong done, Future<BsonDocument> answer) {}

    public ErrandRunner(
            Control control, Group group, String host, Supplier<Sealing> sealings, Map<String, ErrandKind.Work> kinds) {
        this.control = control;
        this.rows = Errand.rows(control, group);
        this.host = host;
        this.sealings = sealings;
        this.kinds = kinds;
    }

    /** Call it more often than {@link Errand#HEARTBEAT}. It reads nothing while it has no errand and {@code anyPosted} is false. */
    public synchronized void look(boolean anyPosted) {
        if (taken != null) {
            taken = report(taken) ? taken : null;
        } else if (anyPosted) {
            for (Row<Errand> row : rows.list()) {
                if (Errand.isAbandoned(row)) {
                    rows.delete(row);
                } else if (taken == null && row.value().agent() == null) {
                    take(row);
                }
            }
        }
    }

    private void take(Row<Errand> row) {
        Errand errand = row.value();
        ErrandKind.Work work = kinds.get(errand.kind());
        if (work == null || rows.replace(row, errand.heldBy(host, 0, null)).isEmpty()) {
            return;
        }
        Sealing sealing = sealings.get();
        AtomicLong done = new AtomicLong();
        FutureTask<BsonDocument> answer =
                new FutureTask<>(() -> sealing.seal(work.apply(sealing.open(errand.question()), done::addAndGet)));
        Thread.ofPlatform().daemon().name("errand").start(answer);
        taken = new Taken(errand.id(), done, answer);
    }

    /** False once it is over. */
    private boolean report(Taken own) {
        Row<Errand> row = rows.get(own.id()).orElse(null);
        if (row == null
                || Errand.askers(control).get(own.id()).map(Errand::isAbandoned).orElse(true)) {
            own.answer().cancel(true);
            return false;
        }
        if (own.answer().state() == Future.State.FAILED) {
            LOG.warn(
                    "left a share of a {} to the command: {}",
                    row.value().kind(),
                    Faults.describe(own.answer().exceptionNow()));
            return !rows.delete(row);
        }
        BsonDocument answer =
                own.answer().state() == Future.State.SUCCESS ? own.answer().resultNow() : null;
        if (answer == null && row.age().compareTo(Errand.HEARTBEAT) < 0) {
            return true;
        }
        return rows.replace(row, row.value().heldBy(host, own.done().get(), answer))
                        .isEmpty()
                || answer == null;
    }
}
