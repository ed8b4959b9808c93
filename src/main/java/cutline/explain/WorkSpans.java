package cutline.explain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Keeps a host's spans in order, and few. */
final class WorkSpans {
    static final int MOST = 24;

    private WorkSpans() {}

    /** Once there are too many, the shortest goes into the one before it. Its causes still count. */
    static List<WorkSpan> append(List<WorkSpan> spans, WorkSpan next) {
        List<WorkSpan> all = new ArrayList<>(spans);
        all.add(next);
        joinIfAlike(all, all.size() - 1);
        if (all.size() > MOST) {
            int shortest = IntStream.range(1, all.size() - 1)
                    .boxed()
                    .min(Comparator.comparingDouble(index -> all.get(index).seconds()))
                    .orElseThrow();
            join(all, shortest);
            joinIfAlike(all, shortest);
        }
        return List.copyOf(all);
    }

    private static void joinIfAlike(List<WorkSpan> spans, int index) {
        if (index > 0 && spans.get(index - 1).kind() == spans.get(index).kind()) {
            join(spans, index);
        }
    }

    private static void join(List<WorkSpan> spans, int index) {
        WorkSpan later = spans.remove(index);
        spans.set(index - 1, spans.get(index - 1).joined(later));
    }
}
