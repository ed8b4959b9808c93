package cutline.undo;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import cutline.base.InFlight;
import cutline.base.Parallel;
import cutline.base.Records;
import cutline.control.Sealing;
import cutline.job.HeldLease;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.undo.DamageSurvey.Found;
import cutline.undo.UndoState.Scope;
import cutline.undo.write.BatchWriter;
import cutline.undo.write.DamagedDocument;
import cutline.undo.write.LiveHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Undoes one shard's ranges of ids, in key order, in batches for each shard. Its lease has a key before which all is done, and
 * the receipts say exactly which later documents are, so a successor writes none twice.
 */
final class UndoWorker {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int GATHERED_BYTES = 8 << 20;
    private static final int GATHERED_DOCUMENTS = 25_000;
    private static final Duration SAVE_EVERY = Duration.ofSeconds(1);

    /** Each collection reads the oplogs from the horizon on, so the next ones take a later one after this. */
    private static final Duration HORIZON_LASTS = Duration.ofSeconds(15);

    private final UndoContext context;
    private final HeldLease lease;
    private final UndoState state;
    private final Scope scope;
    private final int number;
    private final Sealing sealing;

    /** By shard. The oldest comes first. */
    private final Map<String, Batch> gathering = new LinkedHashMap<>();

    private long gatheredBytes;
    private long documentsSeen;
    private long bytesDone;
    private long bytesTotal;
    private Duration lastSaved;
    private volatile boolean hasWritten;
    private boolean stopped;

    /** Every document before {@code next} is in a receipt. It has either that, or the same {@code sealed}. */
    public record Position(@Nullable Key next, @Nullable BsonDocument sealed) {
        static Position sealed(Key next, Sealing sealing) {
            return new Position(null, sealing.seal(Records.toDocument(next)));
        }

        Key open(Sealing sealing) {
            return sealed == null
                    ? Objects.requireNonNull(next)
                    : Records.fromDocument(sealing.open(sealed), Key.class);
        }
    }

    private static final class Batch {
        final List<DamagedDocument> documents = new ArrayList<>();
        final long openedAt;
        long bytes;

        Batch(long openedAt) {
            this.openedAt = openedAt;
        }
    }

    private UndoWorker(UndoContext context, UndoState state, int number) {
        this.context = context;
        this.lease = context.lease();
        this.state = state;
        this.scope = Objects.requireNonNull(state.scope());
        this.number = number;
        this.sealing = context.hosts().sealing();
        this.lastSaved = context.clock().uptime();
    }

    /** Returns when this group's part is done, or the undo has been stopped. */
    static void runPartIfAny(UndoContext context, UndoState state) {
        int number = state.scope() == null
                ? -1
                : state.scope().workers().indexOf(context.agent().group().shard());
        if (number >= 0 && state.isWriting()) {
            new UndoWorker(context, state, number).run();
        }
    }

    private void run() {
        context.seal(state, number);
        lease.activate();
        List<KeyRange> own = scope.parts().stream()
                .filter(part -> part.shard().equals(context.agent().group().shard()))
                .map(part -> part.open(sealing))
                .sorted(Comparator.comparing(KeyRange::from))
                .toList();
        Key from = lease.saved(Position.class)
                .map(position -> position.open(sealing))
                .orElse(own.getFirst().from());
        Set<Key> done = context.doneBy(state, number, from);
        Iterator<List<KeyRange>> left = Iterators.partition(
                own.stream()
                        .filter(range -> range.to() == null || range.to().compareTo(from) > 0)
                        .iterator(),
                SurveyBasis.COLLECTIONS_AT_ONCE);
        while (!stopped && left.hasNext()) {
            LiveHistory.Start start = context.takeHorizon();
            Duration takenAt = context.clock().uptime();
            lease.note("undoing");
            SurveyBasis basis = context.basis(start.horizon());
            do {
                List<KeyRange> ranges = left.next();
                List<DamageSurvey> surveys = context.until(() -> Parallel.map(
                        ranges.size(),
                        ranges,
                        range -> context.survey(state, range.from().collection(), basis)));
                for (int i = 0; i < ranges.size() && !stopped; i++) {
                    KeyRange whole = ranges.get(i);
                    if (whole.from().compareTo(from) > 0) {
                        saveIfDue(whole.from());
                    }
                    undo(
                            surveys.get(i),
                            whole,
                            new KeyRange(Comparators.max(whole.from(), from), whole.to()),
                            start,
                            done);
                }
            } while (!stopped
                    && left.hasNext()
                    && context.clock().since(takenAt).compareTo(HORIZON_LASTS) < 0);
        }
    }

    private void undo(DamageSurvey survey, KeyRange whole, KeyRange left, LiveHistory.Start start, Set<Key> done) {
        try (LiveHistory recent = context.liveHistory(start, survey, left)) {
            bytesTotal += survey.bytes(whole);
            bytesDone = bytesTotal - survey.bytes(left);
            report(0);
            boolean large = survey.hasLargeDocuments();
            int lanes = large ? 1 : state.request().pace().lanes();
            LargeDocuments.runInTurnIf(large, lease::progressed, () -> write(survey, left, done, recent, lanes));
        }
    }

    private void write(DamageSurvey survey, KeyRange range, Set<Key> done, LiveHistory recent, int lanes) {
        try (Cursor<Found> found = survey.read(range, this::report, context);
                InFlight<Key> inFlight = new InFlight<>(lanes, next -> reached(next, recent))) {
            BatchWriter writer = context.writer(state, context.collection(survey), recent, number);
            Key next = Key.first(survey.keyedAs());
            while (!stopped && found.hasNext()) {
                DamagedDocument document = found.next().document();
                next = document.key().next();
                if (!done.remove(document.key())) {
                    recent.expect(document);
                    gather(document, writer, inFlight, next);
                }
            }
            while (!stopped && !gathering.isEmpty()) {
                send(gathering.keySet().iterator().next(), writer, inFlight, next);
            }
            inFlight.drain();
        }
    }

    /** Each attempt has more log to read than the last, so reading alone must not pass for progress. */
    private synchronized void report(long moreBytes) {
        bytesDone = Math.min(bytesTotal, bytesDone + moreBytes);
        lease.addBytesRead(moreBytes);
        lease.report(hasWritten ? bytesDone : 0, bytesTotal);
    }

    private void gather(DamagedDocument document, BatchWriter writer, InFlight<Key> inFlight, Key next) {
        String shard = writer.likelyShard(document);
        Batch earlier = gathering.get(shard);
        if (earlier != null && earlier.bytes + document.bytes() > BATCH_BYTES) {
            send(shard, writer, inFlight, document.key());
        }
        Batch batch = gathering.computeIfAbsent(shard, _ -> new Batch(documentsSeen));
        documentsSeen++;
        batch.documents.add(document);
        batch.bytes += document.bytes();
        gatheredBytes += document.bytes();
        if (batch.documents.size() == state.request().pace().documents()) {
            send(shard, writer, inFlight, next);
        }
        // A shard with little damage must not hold the position back for long.
        while (!gathering.isEmpty()
                && (gatheredBytes > GATHERED_BYTES || documentsSeen - oldest().openedAt > GATHERED_DOCUMENTS)) {
            send(gathering.keySet().iterator().next(), writer, inFlight, next);
        }
    }

    /** @param next the first key that has not been gathered yet */
    private void send(String shard, BatchWriter writer, InFlight<Key> inFlight, Key next) {
        Batch batch = Objects.requireNonNull(gathering.remove(shard));
        gatheredBytes -= batch.bytes;
        inFlight.add(
                () -> writer.write(batch.documents),
                gathering.isEmpty() ? next : oldest().documents.getFirst().key());
    }

    private Batch oldest() {
        return gathering.values().iterator().next();
    }

    private void reached(Key next, LiveHistory recent) {
        hasWritten = true;
        recent.forgetBefore(next);
        report(0);
        saveIfDue(next);
    }

    private void saveIfDue(Key next) {
        if (context.clock().since(lastSaved).compareTo(SAVE_EVERY) >= 0) {
            lease.save(
                    Undos.sealsIds(context.operation())
                            ? Position.sealed(next.floor(), sealing)
                            : new Position(next.floor(), null));
            lease.advanced();
            stopped = !context.state().isWriting();
            lastSaved = context.clock().uptime();
        }
    }
}
