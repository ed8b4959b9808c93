package cutline.undo;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.diff.Write;
import cutline.undo.merge.Author;
import cutline.undo.merge.FieldSelection;
import cutline.undo.merge.Reversal;
import cutline.undo.write.DamagedDocument;
import cutline.undo.write.DamagedDocument.Obstacle;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Is given one document's writes, oldest first, and works out which are the damage and which came since. */
final class DamageTracker {
    private final UndoRequest request;
    private final FieldSelection fields;
    private final Authorship authorship;
    private final @Nullable Buckets buckets;
    private final boolean watchesValues;

    /** The first and last of the writes to take back. */
    private @Nullable Write first;

    private @Nullable Write last;
    private @Nullable Reversal reversal;

    /** The same, but it also follows the values whose writes cancel out. Null where nothing can have taken back some of them. */
    private @Nullable Reversal watchful;

    private boolean partlyTakenBack;
    private @Nullable JudgedWrite held;

    /** {@link #last}, if it is a delete and only fields are taken back. Those are then as it found them, and it counts as later. */
    private @Nullable JudgedWrite closingDelete;

    private boolean damageCameBack;

    private int writesInSpan;
    private boolean chosenAtStart;
    private boolean chosenAtEnd;
    private boolean absentAtStart;
    private boolean changedWithoutWrite;
    /** Whether {@code --bad} chose an insert by Cutline itself. The document is older, and may always have matched. */
    private boolean putBack;

    private @Nullable Obstacle ofBucket;

    private final Set<List<String>> changed = new HashSet<>();
    private final Set<List<String>> changedInside = new HashSet<>();
    private boolean changedTwice;

    /** @param buckets null unless the document is a time series' bucket */
    DamageTracker(UndoRequest request, FieldSelection fields, EarlierUndos earlier, @Nullable Buckets buckets) {
        this.buckets = buckets;
        this.request = request;
        this.fields = fields;
        this.watchesValues = !earlier.runs().isEmpty() || !request.counters().isEmpty();
        this.authorship = new Authorship(request, earlier);
    }

    void add(JudgedWrite judged) {
        Write write = judged.write();
        authorship.add(judged);
        if (!write.time().isAfter(request.since())) {
            return;
        }
        changedWithoutWrite |= write.byMove();
        boolean inSpan = request.covers(write.time());
        if (inSpan) {
            absentAtStart |= writesInSpan == 0 && write.before() == null;
            chosenAtStart |= writesInSpan++ == 0 && judged.chosenBefore();
            chosenAtEnd = judged.chosenAfter();
        }
        boolean isDamage = inSpan && isDamage(judged);
        if (isDamage && !isJudgedWhole(write)) {
            ofBucket = Obstacle.FILTER_SPLITS_BUCKET;
        }
        if (isDamage && request.onlyDeletes()) {
            first = firstOfDeletes(write);
            last = write;
            reversal = null;
            held = null;
        } else if (isDamage && startsFieldsAfresh(write)) {
            first = null;
        } else if (isDamage && (first == null || request.takesWholeSpan())) {
            putBack = request.bad() != null
                    && write.before() == null
                    && (judged.author() != null || judged.duringRestore());
            extend(write);
            closingDelete = write.after() == null && !request.fields().isEmpty() ? judged : null;
        } else if (first != null) {
            noteLater(judged);
        }
    }

    private boolean isJudgedWhole(Write write) {
        return buckets == null || buckets.isJudgedWhole(write, request.where());
    }

    /** A bucket can lose its measurements in several steps. No state has them all if it gained some in between. */
    private Write firstOfDeletes(Write delete) {
        if (buckets == null
                || first == null
                || last == null
                || first.after() == null
                || Arrays.equals(first.before(), delete.before())) {
            return delete;
        }
        if (!Arrays.equals(last.after(), delete.before())) {
            ofBucket = Obstacle.BUCKET_WRITTEN_BETWEEN;
        }
        return first;
    }

    /** The fields of a document that is newer than the span go back to what it was inserted with. */
    private boolean startsFieldsAfresh(Write write) {
        return absentAtStart
                && write.before() == null
                && request.takesWholeSpan()
                && !request.fields().isEmpty();
    }

    /** An undo's write and its reversal cancel out, even if the first removed the document. So it is held back for one write. */
    private void noteLater(JudgedWrite judged) {
        if (closingDelete != null && judged.write().before() == null) {
            damageCameBack |= holdsDamage(judged.write().after());
        }
        if (held != null && cancels(judged, held)) {
            held = null;
            return;
        }
        release();
        held = judged;
    }

    private boolean cancels(JudgedWrite later, JudgedWrite earlier) {
        UndoState author = later.author();
        UndoState earlierAuthor = earlier.author();
        return author != null
                && Arrays.equals(earlier.write().before(), later.write().after())
                && ((earlierAuthor != null
                                && earlierAuthor.id().equals(author.request().reverses()))
                        || (author.request().onlyDeletes() && !request.fields().isEmpty()));
    }

    private boolean holdsDamage(byte @Nullable [] inserted) {
        List<List<String>> damaged = reversal().damagedPaths();
        return !new Reversal(reversal().damaged(), inserted, fields)
                .damagedPaths()
                .containsAll(damaged);
    }

    private void release() {
        if (held != null) {
            Author author = authorship.of(held, writes());
            reversal().noteWrite(held.write().after(), author);
            if (watchful != null) {
                watchful.noteWrite(held.write().after(), author);
                partlyTakenBack |= mayTakeBackPart(held, author);
            }
            held = null;
        }
    }

    private static boolean mayTakeBackPart(JudgedWrite later, Author author) {
        return switch (author) {
            case CLIENT, RELAPSE -> false;
            case UNDO -> !Objects.requireNonNull(later.author()).request().takesWholeSpan();
            case RESTORE, PARTIAL_UNDO, OVERLAPPING_UNDO, INDIRECT_UNDO -> true;
        };
    }

    /** Empty if the request does not choose it. */
    Optional<DamagedDocument> result() {
        if (first == null || !(chosenAtStart || chosenAtEnd || request.onlyDeletes())) {
            return Optional.empty();
        }
        if (closingDelete != null && !damageCameBack) {
            return Optional.empty();
        }
        release();
        Reversal found = partlyTakenBack ? Objects.requireNonNull(watchful) : reversal();
        // Writes that cancel out need no undoing, but must be known as undone, or their transactions would seem split.
        if (found.isEmpty() && !Arrays.equals(found.original(), found.damaged())) {
            return Optional.empty();
        }
        DamagedDocument document = document(first, writes(), found);
        return Optional.of(
                found.isEmpty() ? document : obstacle().map(document::stoppedBy).orElse(document));
    }

    /** What {@link #result} would pass over if the document was not deleted, but lives on in what {@code insert} wrote. */
    Optional<DamagedDocument> survivingIn(JudgedWrite insert) {
        if (first == null || closingDelete == null || !(chosenAtStart || insert.chosenAfter())) {
            return Optional.empty();
        }
        Reversal across = new Reversal(first.before(), insert.write().after(), fields);
        return across.isEmpty() ? Optional.empty() : Optional.of(document(first, writes(), across));
    }

    /** What {@code --bad} with {@code --field} would choose, if a client's {@code delete} and {@code insert} were one update. */
    Optional<DamagedDocument> updatedFrom(Write delete, JudgedWrite insert) {
        ClusterTime time = delete.time();
        if (request.fields().isEmpty()
                || !request.covers(time)
                || !insert.damages()
                || !insert.chosenAfter()
                || insert.author() != null) {
            return Optional.empty();
        }
        Reversal across = new Reversal(delete.before(), insert.write().after(), fields);
        return across.isEmpty() ? Optional.empty() : Optional.of(document(delete, new Span(time, time), across));
    }

    private Optional<Obstacle> obstacle() {
        if (changedWithoutWrite) {
            return Optional.of(Obstacle.UNEXPLAINED);
        }
        if (ofBucket != null) {
            return Optional.of(ofBucket);
        }
        return putBack && reversal().latest() != null ? Optional.of(Obstacle.PUT_BACK) : Optional.empty();
    }

    /** Whether two of the writes to take back changed one field. Then one of them may well have been good. */
    boolean changedAFieldTwice() {
        return changedTwice;
    }

    private boolean isDamage(JudgedWrite judged) {
        if (request.reverses() != null) {
            return judged.author() != null && judged.author().id().equals(request.reverses());
        }
        if (request.onlyDeletes()) {
            // What an undo or a restore removed was meant to go.
            return judged.write().before() != null
                    && (buckets == null ? judged.write().after() == null : buckets.losesMeasurements(judged.write()))
                    && judged.chosenBefore()
                    && judged.author() == null
                    && !judged.duringRestore();
        }
        return request.bad() == null || (judged.damages() && request.canTakeBack(judged.write()));
    }

    private void extend(Write write) {
        if (first == null) {
            first = write;
        } else if (!changedTwice || watchesValues) {
            if (first.equals(last)) {
                notePaths(first);
            }
            notePaths(write);
        }
        last = write;
    }

    private void notePaths(Write write) {
        for (List<String> path : alone(write).damagedPaths()) {
            List<List<String>> parents = IntStream.range(0, path.size())
                    .mapToObj(length -> path.subList(0, length))
                    .toList();
            changedTwice |= !changed.add(path)
                    || changedInside.contains(path)
                    || parents.stream().anyMatch(changed::contains);
            changedInside.addAll(parents);
        }
    }

    private Reversal alone(Write write) {
        return new Reversal(write.before(), write.after(), fields);
    }

    private Reversal reversal() {
        if (reversal == null) {
            reversal = new Reversal(
                    Objects.requireNonNull(first).before(),
                    closingDelete == null
                            ? Objects.requireNonNull(last).after()
                            : closingDelete.write().before(),
                    fields);
            if (closingDelete != null) {
                held = closingDelete;
            }
            watchful = watchesValues && changedTwice
                    ? new Reversal(reversal.original(), reversal.damaged(), fields.watching(changed))
                    : null;
            if (buckets != null) {
                reversal.keepWhole();
                Optional.ofNullable(watchful).ifPresent(Reversal::keepWhole);
            }
        }
        return reversal;
    }

    private Span writes() {
        return new Span(
                Objects.requireNonNull(first).time(),
                Objects.requireNonNull(last).time());
    }

    private static DamagedDocument document(Write write, Span writes, Reversal reversal) {
        byte[] state = write.before() != null ? write.before() : Objects.requireNonNull(write.after());
        return new DamagedDocument(write.key(), writes, reversal, state);
    }
}
