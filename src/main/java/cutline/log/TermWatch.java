package cutline.log;

import cutline.archive.LogPosition;
import cutline.archive.LogState;
import cutline.archive.Term;
import cutline.base.ClusterTime;
import java.util.ArrayList;
import java.util.List;

/** Notes where each {@link Term} begins among the entries that go on from a stored log. */
final class TermWatch {

    private static final long NONE = Long.MIN_VALUE;

    private final List<Term> begun = new ArrayList<>();
    private ClusterTime last;
    private long number;

    TermWatch(LogState stored) {
        LogPosition position = stored.position();
        this.last = stored.readThrough();
        this.number = position == null || stored.terms() == null ? NONE : position.term();
    }

    void accept(ClusterTime time, byte[] entry) {
        long term = LogPosition.termOf(entry);
        if (term != number) {
            begun.add(new Term(last, LogPosition.of(entry).hash()));
        }
        number = term;
        last = time;
    }

    /** Those since the last call. */
    List<Term> takeBegun() {
        List<Term> taken = List.copyOf(begun);
        begun.clear();
        return taken;
    }
}
