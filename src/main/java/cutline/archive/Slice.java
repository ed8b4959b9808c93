package cutline.archive;

import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.chain.Link;
import cutline.run.RunRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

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
            ClusterTime after = link.state().after();
            // Once a bucket has been put back, link numbers are used again, and the layers may count the lost ones.
            boolean follows = after == null
                    || after.equals(settled)
                    || link.state().settled().equals(settled);
            if (link.index() > expected || !follows) {
                // A lost change took effect after what was settled before it, and had been read by this link.
                runs.add(RunRef.lostWith(
                        log.linkKey(link.index() - 1),
                        settled.min(Objects.requireNonNullElse(after, settled)).next(),
                        link.state().readThrough()));
            }
            expected = link.index() + 1;
            settled = link.state().settled();
            slices.add(new Slice(link.index(), settled, runs));
        }
        if (last.index() + 1 < merged.nextLogLink() && last.state().settled().isAfter(settled)) {
            // The layers count links that this log has not reached.
            RunRef lost = RunRef.lostWith(
                    log.linkKey(expected - 1), settled.next(), last.state().readThrough());
            slices.add(new Slice(last.index(), settled, List.of(lost)));
        }
        return slices;
    }
}
