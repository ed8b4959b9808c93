package cutline.restore.protocol;

import com.google.common.collect.Lists;
import cutline.base.Fenced;
import cutline.control.Control;
import cutline.control.Rows;
import java.util.List;
import java.util.stream.IntStream;

/** Keeps a restore's swaps in rows of bounded size. Each leader writes its own, and {@link State} says whose count. */
public final class FrozenPlans {
    private static final int SWAPS_IN_PAGE = 4000;

    private final Rows<Page> rows;

    public record Page(String operation, List<Swap> swaps) {}

    FrozenPlans(Control control) {
        this.rows = new Rows<>(control.table(), "restore/plan/", Page.class);
    }

    /** Returns the number of pages. */
    int save(State state, List<Swap> swaps) {
        List<List<Swap>> pages = Lists.partition(swaps, SWAPS_IN_PAGE);
        for (int page = 0; page < pages.size(); page++) {
            rows.put(name(state, state.token(), page), new Page(state.operation(), pages.get(page)));
        }
        return pages.size();
    }

    List<Swap> load(State state, State.Frozen frozen) {
        return IntStream.range(0, frozen.pages())
                .mapToObj(page -> rows.value(name(state, frozen.token(), page))
                        .orElseThrow(() -> new Fenced("the restore has ended", 0)))
                .flatMap(page -> page.swaps().stream())
                .toList();
    }

    void discard(String operation) {
        rows.deleteAll(row -> row.value().operation().equals(operation));
    }

    private static String name(State state, long token, int page) {
        return state.operation() + "/" + token + "/" + page;
    }
}
