package cutline.undo;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.undo.merge.Author;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Is given one document's writes, oldest first, and tells which of them each earlier undo took back. */
final class Authorship {
    private final UndoRequest request;
    private final EarlierUndos earlier;

    /** By undo, the first write that fits its {@code --bad}. */
    private final Map<String, ClusterTime> firstMatches = new HashMap<>();

    /** By undo, its own write. */
    private final Map<String, UndoWrite> undoWrites = new HashMap<>();

    private ClusterTime previous = ClusterTime.MIN;

    /** @param after when the document was last written before */
    private record UndoWrite(UndoState undo, ClusterTime time, ClusterTime after) {}

    Authorship(UndoRequest request, EarlierUndos earlier) {
        this.request = request;
        this.earlier = earlier;
    }

    void add(JudgedWrite judged) {
        ClusterTime time = judged.write().time();
        judged.damageFor().stream()
                .filter(undo -> earlier.requestOf(undo).canTakeBack(judged.write()))
                .forEach(undo -> firstMatches.putIfAbsent(undo, time));
        if (judged.author() != null) {
            undoWrites.putIfAbsent(judged.author().id(), new UndoWrite(judged.author(), time, previous));
        }
        previous = time;
    }

    /** What a write that came after the writes of {@code damage} is to them. */
    Author of(JudgedWrite later, Span damage) {
        Author author = later.author() == null ? Author.CLIENT : of(later.author(), damage);
        if (author != Author.CLIENT) {
            return author;
        }
        return later.duringRestore() ? Author.RESTORE : later.damages() ? Author.RELAPSE : author;
    }

    private Author of(UndoState undo, Span damage) {
        Author author = byWhatItTookBack(undo, damage);
        boolean indirect =
                author == Author.CLIENT && undoWrites.values().stream().anyMatch(write -> ties(write, undo, damage));
        return indirect ? Author.INDIRECT_UNDO : author;
    }

    /** If the damage is an undo's, it may have brought back what {@code undo} then took away. */
    private boolean ties(UndoWrite write, UndoState undo, Span damage) {
        if (damage.contains(write.time())) {
            return mayTakeBackAnUndo(write.undo());
        }
        return undo.request().covers(write.time()) && of(write.undo(), damage) != Author.CLIENT;
    }

    private boolean mayTakeBackAnUndo(UndoState undo) {
        return undo.request().reverses() != null || earlier.wroteWithin(undo.request());
    }

    private Author byWhatItTookBack(UndoState undo, Span damage) {
        UndoRequest other = undo.request();
        if (other.reverses() != null) {
            UndoWrite reversedWrite = undoWrites.get(other.reverses());
            return reversedWrite != null && damage.contains(reversedWrite.time())
                    ? Author.UNDO
                    : earlier.reversedBy(undo)
                            .map(reversed -> of(reversed, damage))
                            .orElse(Author.CLIENT);
        }
        if (other.onlyDeletes()) {
            UndoWrite reinsertion = undoWrites.get(undo.id());
            if (reinsertion == null || !damage.contains(reinsertion.after())) {
                return Author.CLIENT;
            }
            return damage.from().equals(damage.to()) ? Author.UNDO : Author.PARTIAL_UNDO;
        }
        if (other.bad() != null) {
            if (!isAmong(firstMatches.get(undo.id()), damage)) {
                return Author.CLIENT;
            }
            return earlier.seesSpanOf(undo) ? Author.UNDO : Author.OVERLAPPING_UNDO;
        }
        if (!other.overlaps(damage)) {
            return Author.CLIENT;
        }
        boolean tookAll = other.covers(damage.from()) && other.covers(damage.to());
        boolean tookNothingElse =
                request.takesWholeSpan() && !other.since().isBefore(request.since()) && request.covers(other.until());
        return tookAll ? Author.UNDO : tookNothingElse ? Author.PARTIAL_UNDO : Author.OVERLAPPING_UNDO;
    }

    private static boolean isAmong(@Nullable ClusterTime write, Span damage) {
        return write != null && damage.contains(write);
    }
}
