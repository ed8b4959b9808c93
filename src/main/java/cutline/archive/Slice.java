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
 * @param runs with those of any unreadable links just before it, or stand-ins for them
 */
public record Slice(long link, ClusterTime settled, List<RunRef> runs) {
    /** Those that {@code merged} does not hold yet, up to and including {@code last}. */
    public static List<Slice> after(Layers merged, Chain<LogState, RunRef> log, Link<LogState, RunRef> last) {
        return of(log.readableBetween(merged.nextLogLink(), last, LogState::onlyItsEnd), merged, log, last);
    }

    /** The same for a reader that is not there to check the links. */
    static List<Slice> byRecapsAfter(Layers merged, Chain<LogState, RunRef> log, Link<LogState, RunRef> last) {
        return of(log.recappedBetween(merged.nextLogLink(), last), merged, log, last);
    }

    private static List<Slice> of(
            List<Link<LogState, RunRef>> links,
            Layers merged,
            Chain<LogState, RunRef> log,
            Link<LogState, RunRef> last) {
        List<Slice> slices = new ArrayList<>();
        long expected = merged.nextLogLink();
        ClusterTime settled = merged.reached();
        for (Link<LogState, RunRef> link : links) {
            List<RunRef> runs = new ArrayList<>(link.entries());
            ClusterTime after = link.state().after();
            // Once a bucket has been put back, link numbers are used again, and the layers may count the lost ones.
            boolean follows = after == null
                    || after.equals(settled)
                    || link.state().settled().equals(settled);
            // A lost change took effect after what was settled before it, and had been read by this link.
            if (link.index() > expected && isLastBefore(log, expected, settled)) {
                for (long unread = expected; unread < link.index(); unread++) {
                    runs.add(RunRef.unreadIn(
                            log.linkKey(unread), settled.next(), link.state().readThrough()));
                }
            } else if (link.index() > expected || !follows) {
                runs.add(RunRef.lostWith(
                        log.linkKey(link.index() - 1),
                        settled.min(Objects.requireNonNullElse(after, settled)).next(),
                        link.state().readThrough()));
            }
            expected = link.index() + 1;
            settled = link.state().settled();
            slices.add(new Slice(link.index(), settled, LostLink.resolve(log.store(), runs)));
        }
        if (last.index() + 1 < merged.nextLogLink() && last.state().settled().isAfter(settled)) {
            // The layers count links that this log has not reached.
            RunRef lost = RunRef.lostWith(
                    log.linkKey(expected - 1), settled.next(), last.state().readThrough());
            slices.add(new Slice(last.index(), settled, List.of(lost)));
        }
        return slices;
    }

    /** False if the links before {@code index} are not those that led to {@code settled}. */
    private static boolean isLastBefore(Chain<LogState, RunRef> log, long index, ClusterTime settled) {
        return index == 0
                || log.readableLink(index - 1)
                        .map(before -> before.state().settled().equals(settled))
                        .orElse(true);
    }
}
