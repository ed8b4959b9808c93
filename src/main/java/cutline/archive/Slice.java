package cutline.archive;

import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.chain.Link;
import cutline.run.RunRef;
import java.util.ArrayList;
import java.util.List;

/**
 * What one link of a group's log adds to it.
 *
 * @param runs with a {@linkplain RunRef#lostWith stand-in} for those of any unreadable links just before it
 */
public record Slice(long link, ClusterTime settled, List<RunRef> runs) {
    /** Those that {@code merged} does not hold yet, up to and including {@code last}. */
    public static List<Slice> after(Layers merged, Chain<LogState, RunRef> log, Link<LogState, RunRef> last) {
        List<Slice> slices = new ArrayList<>();
        long expected = merged.nextLogLink();
        ClusterTime settled = merged.reached();
        for (Link<LogState, RunRef> link : log.readableBetween(expected, last)) {
            List<RunRef> runs = new ArrayList<>(link.entries());
            if (link.index() > expected) {
                // A lost change took effect after what was settled before it, and had been read by this link.
                runs.add(RunRef.lostWith(
                        log.linkKey(link.index() - 1),
                        settled.next(),
                        link.state().readThrough()));
            }
            expected = link.index() + 1;
            settled = link.state().settled();
            slices.add(new Slice(link.index(), settled, runs));
        }
        return slices;
    }
}
