package cutline.undo;

import com.google.common.collect.Iterables;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.diff.DocumentNumbers;
import cutline.diff.Write;
import cutline.undo.DamageSurvey.Found;
import cutline.undo.merge.FieldSelection;
import cutline.undo.merge.Reversal;
import cutline.undo.write.DamagedDocument;
import cutline.undo.write.DamagedDocument.Obstacle;
import cutline.undo.write.DocumentPlan;
import cutline.undo.write.Fate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Is given the writes under one {@code _id}, oldest first, and judges each of its documents alone. An undo has one result
 * for an id: it mends one document, or puts one in the place of another, or lists the id.
 */
final class IdTracker {
    /** Any more change nothing: the id is listed. */
    private static final int MOST_OPEN = 3;

    private final UndoRequest request;
    private final FieldSelection fields;
    private final EarlierUndos earlier;
    private final @Nullable Buckets buckets;

    /** In the order of their last writes. */
    private final List<Tracked> documents = new ArrayList<>(1);

    /** For the chosen documents that are not yet right. */
    private final List<DocumentPlan> open = new ArrayList<>();

    private @Nullable DamagedDocument alreadyRight;

    /** From the first through the last write of the damage, to any chosen document. */
    private Span damage = new Span(ClusterTime.MAX, ClusterTime.MIN);

    /** See {@link Found#inDoubt}. */
    private boolean inDoubt;

    /** A chosen document that is only perhaps deleted. */
    private @Nullable DamagedDocument mayHaveSurvived;

    private boolean hasTwins;
    private boolean changedAFieldTwice;

    private static final class Tracked {
        final DamageTracker tracker;
        Write last;

        /** From its first through its last write in the span. */
        @Nullable
        Span written;

        /** When it last took another's place in one step. */
        ClusterTime displacedAt = ClusterTime.MIN;

        Tracked(DamageTracker tracker, Write first) {
            this.tracker = tracker;
            this.last = first;
        }
    }

    /** @param buckets null unless the documents are a time series' buckets */
    IdTracker(UndoRequest request, FieldSelection fields, EarlierUndos earlier, @Nullable Buckets buckets) {
        this.request = request;
        this.fields = fields;
        this.earlier = earlier;
        this.buckets = buckets;
    }

    void add(JudgedWrite judged) {
        Write write = judged.write();
        Write previous = documents.isEmpty() ? write : documents.getLast().last;
        int place = Iterables.indexOf(documents, each -> each.last.document() == write.document());
        Tracked document = place < 0
                ? new Tracked(new DamageTracker(request, fields, earlier, buckets), write)
                : documents.remove(place);
        boolean displaces = write.before() == null
                && previous.after() == null
                && previous.time().equals(write.time());
        // Beside a twin, a transaction's record does not show which of the two it wrote on another shard.
        boolean mayBeKnown = judged.author() != null || judged.duringRestore() || (displaces && write.twin());
        if (place < 0 && write.before() == null && mayBeKnown) {
            noteUnknownReturn(judged);
        }
        documents.add(document);
        document.tracker.add(judged);
        if (place < 0 && displaces && write.twin()) {
            document.tracker.updatedFrom(previous, judged).ifPresent(updated -> mayHaveSurvived = updated);
        }
        document.last = write;
        hasTwins |= write.twin() && write.time().isAfter(request.since());
        if (request.covers(write.time())) {
            document.written =
                    new Span(document.written == null ? write.time() : document.written.from(), write.time());
            if (displaces) {
                document.displacedAt = write.time();
            }
        }
        if (documents.size() > DocumentNumbers.DELETED_KEPT) {
            forgetOldestDeleted();
        }
    }

    private void noteUnknownReturn(JudgedWrite insert) {
        for (Tracked other : documents) {
            if (other.last.after() == null) {
                inDoubt = true;
                other.tracker.survivingIn(insert).ifPresent(document -> mayHaveSurvived = document);
            }
        }
    }

    private void forgetOldestDeleted() {
        List<Tracked> deleted =
                documents.stream().filter(each -> each.last.after() == null).toList();
        if (deleted.size() > DocumentNumbers.DELETED_KEPT) {
            judge(deleted.getFirst());
            documents.remove(deleted.getFirst());
        }
    }

    /** Empty if the request chooses none of them. It can be called once. */
    Optional<Found> result() {
        if (documents.size() == 1) {
            DamageTracker only = documents.getFirst().tracker;
            return only.result().map(document -> new Found(document, only.changedAFieldTwice()));
        }
        if (mayHaveSurvived != null) {
            return Optional.of(new Found(mayHaveSurvived.stoppedBy(Obstacle.DISPLACED_ANOTHER), false, true));
        }
        documents.forEach(this::judge);
        return Optional.ofNullable(
                        open.isEmpty() ? alreadyRight : open.size() == 1 ? alone(open.getFirst()) : several())
                .map(document -> new Found(document.writtenIn(damage), changedAFieldTwice, inDoubt));
    }

    private void judge(Tracked tracked) {
        tracked.tracker.result().ifPresent(document -> {
            DocumentPlan plan = document.likelyPlan();
            damage = new Span(
                    damage.from().min(document.writes().from()),
                    damage.to().max(document.writes().to()));
            changedAFieldTwice |= tracked.tracker.changedAFieldTwice();
            if (plan.fate() == Fate.UNCHANGED) {
                alreadyRight = document;
            } else if (open.size() < MOST_OPEN) {
                open.add(
                        plan.needsWrite() && isAmidTwinsWrites(tracked, document.writes())
                                ? document.stoppedBy(Obstacle.SHARED_ID).likelyPlan()
                                : plan);
            }
        });
    }

    /** The record of a transaction has only ids, so it would not show which of those were split. */
    private boolean isAmidTwinsWrites(Tracked own, Span writes) {
        return hasTwins
                && documents.stream()
                        .anyMatch(other -> !other.equals(own)
                                && other.written != null
                                && (writes.contains(other.written.from()) || other.written.contains(writes.from())));
    }

    private DamagedDocument alone(DocumentPlan plan) {
        DamagedDocument document = plan.document();
        if (plan.fate() == Fate.REMOVED && displacesAnother(document)) {
            // That may have been a change of its shard key, and then neither would be left.
            return document.stoppedBy(Obstacle.DISPLACED_ANOTHER);
        }
        if (plan.fate() != Fate.REINSERTED || !isIdHeld()) {
            return document;
        }
        return documents.stream().anyMatch(other -> Arrays.equals(other.last.after(), plan.wanted()))
                ? exchange(plan, plan.wanted())
                : document.stoppedBy(hasTwins ? Obstacle.SHARED_ID : Obstacle.ID_TAKEN);
    }

    private DamagedDocument several() {
        Optional<DocumentPlan> returning = openWith(Fate.REINSERTED);
        Optional<DocumentPlan> leaving =
                openWith(Fate.REMOVED).filter(plan -> request.where() == null || displacesAnother(plan.document()));
        DamagedDocument first = open.getFirst().document();
        if (open.size() == 2 && returning.isPresent() && leaving.isPresent() && holders() == 1) {
            return exchange(returning.get(), leaving.get().live());
        }
        if (hasTwins || first.obstacle() != null) {
            return hasTwins ? first.stoppedBy(Obstacle.SHARED_ID) : first;
        }
        if (returning.isPresent() && isIdHeld()) {
            return first.stoppedBy(Obstacle.ID_TAKEN);
        }
        return first.stoppedBy(request.onlyDeletes() ? Obstacle.SEVERAL_DELETED : Obstacle.SEVERAL_DAMAGED);
    }

    /** The fields of two documents are never mixed. */
    private DamagedDocument exchange(DocumentPlan returning, byte @Nullable [] holder) {
        Reversal whole = new Reversal(returning.wanted(), holder, fields);
        whole.keepWhole();
        return returning.document().with(whole);
    }

    private Optional<DocumentPlan> openWith(Fate fate) {
        return open.stream().filter(plan -> plan.fate() == fate).findAny();
    }

    private boolean displacesAnother(DamagedDocument document) {
        return documents.stream().anyMatch(each -> document.writes().contains(each.displacedAt));
    }

    private boolean isIdHeld() {
        return holders() > 0;
    }

    private long holders() {
        return documents.stream().filter(each -> each.last.after() != null).count();
    }
}
