package cutline.run;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a {@link Front} whose versions are merged with each other: its own, or one set of {@link SourceRuns}. It takes
 * and gives the front's keys.
 */
final class Track {
    private final Plan plan;
    private final RunOpener opener;
    private final List<OpenRun> open = new ArrayList<>();

    /** @param readAs the front's collection, if {@code selection} is of a source's */
    record Plan(
            RunFetcher fetcher,
            List<Lane> lanes,
            Selection selection,
            @Nullable UUID readAs) {
        /** Its claim on the memory for requests. */
        double weight() {
            return RunOpener.weightOf(lanes);
        }
    }

    Track(Plan plan, RunOpener opener) {
        this.plan = plan;
        this.opener = opener;
    }

    /** Where the next run starts, or null if none is left. */
    @Nullable
    Key nextRunKey() {
        Key key = opener.nextKey();
        return key == null ? null : inFront(key);
    }

    Key nextKeyOf(OpenRun run) {
        return inFront(run.nextKey());
    }

    boolean awaitsBlocksWithin(long rawBytes) {
        return opener.awaitsBlocksWithin(rawBytes);
    }

    OpenRun openNext() {
        OpenRun opened = opener.openNext();
        if (opened.hasBlocksAhead()) {
            open.add(opened);
        }
        return opened;
    }

    List<MergeInput> inputsFor(KeyRange piece) {
        List<KeyRange> wanted = plan.selection().within(plan.readAs() == null ? piece : piece.in(collection()));
        return open.stream().flatMap(run -> run.inputFor(wanted).stream()).toList();
    }

    /** Lets go of what ends before {@code key}, or of everything. */
    void moveTo(@Nullable Key key) {
        Key own = key == null || plan.readAs() == null ? key : key.in(collection());
        open.removeIf(run -> !run.moveTo(own));
    }

    /** A run or a block may start in an earlier collection. */
    private Key inFront(Key key) {
        UUID readAs = plan.readAs();
        if (readAs == null) {
            return key;
        }
        return key.collection().equals(collection()) ? key.in(readAs) : Key.first(readAs);
    }

    private UUID collection() {
        return plan.selection().spans().getFirst().from().collection();
    }
}
