package cutline.index;

import cutline.index.FaceShape.Overlap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cells under which a 2dsphere index of version 3 or later, with the usual levels, keeps a shape. Like S2, it splits the
 * largest cell first for as long as there are few enough. Which of two equals comes first depends on the moves of the
 * server's binary heap, so it makes the same. See journal/words-and-shapes.md.
 */
final class Covering {
    static final int FINEST_LEVEL = 16;

    private static final int COARSEST_LEVEL = 2;
    private static final int MOST_CELLS = 20;

    private final List<FaceShape> figures;
    private final List<Candidate> heap = new ArrayList<>();
    private final List<Long> ids = new ArrayList<>();
    private boolean isInDoubt;

    private static final class Candidate {
        private final GlobeCell cell;
        private final boolean isFinal;
        private final List<Candidate> children = new ArrayList<>(GlobeCell.CHILDREN);
        /** The lowest is split first. */
        private int rank;

        Candidate(GlobeCell cell, boolean isFinal) {
            this.cell = cell;
            this.isFinal = isFinal;
        }
    }

    private Covering(List<FaceShape> figures) {
        this.figures = figures;
    }

    /** Null if rounding could decide one. */
    static @Nullable List<Long> of(List<FaceShape> figures, List<GlobeCell> firstCells) {
        Covering covering = new Covering(figures);
        for (GlobeCell cell : firstCells) {
            Candidate candidate = covering.candidate(cell);
            if (candidate != null) {
                covering.add(candidate);
            }
        }
        covering.split();
        return covering.isInDoubt ? null : covering.merged();
    }

    private void split() {
        while (!heap.isEmpty()) {
            Candidate next = pop();
            if (next.cell.level() < COARSEST_LEVEL
                    || next.children.size() == 1
                    || ids.size() + heap.size() + next.children.size() <= MOST_CELLS) {
                next.children.forEach(this::add);
            } else {
                ids.add(next.cell.id());
            }
        }
    }

    private @Nullable Candidate candidate(GlobeCell cell) {
        Overlap most = Overlap.NONE;
        for (FaceShape figure : figures) {
            Overlap overlap = figure.overlapOf(cell);
            most = overlap.compareTo(most) > 0 ? overlap : most;
        }
        isInDoubt |= most == Overlap.IN_DOUBT;
        return most == Overlap.NONE
                ? null
                : new Candidate(
                        cell,
                        cell.level() == FINEST_LEVEL || (cell.level() >= COARSEST_LEVEL && most == Overlap.WHOLE));
    }

    private void add(Candidate candidate) {
        int finals = 0;
        for (int place = 0; place < GlobeCell.CHILDREN && !candidate.isFinal; place++) {
            Candidate child = candidate(candidate.cell.child(place));
            if (child != null) {
                candidate.children.add(child);
                finals += child.isFinal ? 1 : 0;
            }
        }
        int level = candidate.cell.level();
        if (candidate.isFinal || (finals == GlobeCell.CHILDREN && level >= COARSEST_LEVEL)) {
            ids.add(candidate.cell.id());
        } else if (!candidate.children.isEmpty()) {
            candidate.rank = (level * GlobeCell.CHILDREN + candidate.children.size()) * GlobeCell.CHILDREN + finals;
            heap.add(candidate);
            rise(heap.size() - 1, candidate);
        }
    }

    /** The gap sinks to the bottom, on a tie to the right, and the last candidate rises from there. */
    private Candidate pop() {
        Candidate first = heap.getFirst();
        Candidate last = heap.removeLast();
        if (!heap.isEmpty()) {
            int gap = 0;
            for (int child = 1; child < heap.size(); child = 2 * gap + 1) {
                if (child + 1 < heap.size() && heap.get(child + 1).rank <= heap.get(child).rank) {
                    child++;
                }
                heap.set(gap, heap.get(child));
                gap = child;
            }
            rise(gap, last);
        }
        return first;
    }

    private void rise(int from, Candidate candidate) {
        int at = from;
        for (; at > 0 && heap.get((at - 1) / 2).rank > candidate.rank; at = (at - 1) / 2) {
            heap.set(at, heap.get((at - 1) / 2));
        }
        heap.set(at, candidate);
    }

    /** A parent takes the place of its four children. An id's lowest set bit gives its level. */
    private List<Long> merged() {
        ids.sort(null);
        List<Long> merged = new ArrayList<>();
        for (long each : ids) {
            long id = each;
            while (isLastOfFour(id, merged)) {
                merged.subList(merged.size() - (GlobeCell.CHILDREN - 1), merged.size())
                        .clear();
                id -= 3 * Long.lowestOneBit(id);
            }
            merged.add(id);
        }
        return merged;
    }

    private static boolean isLastOfFour(long id, List<Long> earlier) {
        long step = 2 * Long.lowestOneBit(id);
        boolean isLast = GlobeCell.LEVELS - Long.numberOfTrailingZeros(id) / 2 > COARSEST_LEVEL
                && (id & 3 * step) == 3 * step
                && earlier.size() >= GlobeCell.CHILDREN - 1;
        for (int back = 1; isLast && back < GlobeCell.CHILDREN; back++) {
            isLast = earlier.get(earlier.size() - back) == id - back * step;
        }
        return isLast;
    }
}
