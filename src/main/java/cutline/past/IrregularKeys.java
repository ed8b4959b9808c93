package cutline.past;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import cutline.archive.Sources;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import java.util.UUID;

/** The keys that a run which {@linkplain RunRef#mayHoldIrregularity may hold} an irregular document spans. It opens no run. */
public final class IrregularKeys {
    private final RangeSet<Key> keys = TreeRangeSet.create();

    public IrregularKeys(Sources sources, KeyRange range) {
        sources.runs()
                .filter(RunRef::mayHoldIrregularity)
                .in(range)
                .forEach(run -> keys.add(Range.closed(run.firstKey(), run.lastKey())));
    }

    /** The runs of a fill's source have other keys, so one of them casts doubt on all of the filled collection. */
    public void addSourcesOf(UUID filled, GroupAt state) {
        if (Iterables.any(state.runsFor(KeyRange.of(filled)), RunRef::mayHoldIrregularity)) {
            keys.add(keysOf(filled));
        }
    }

    public boolean contains(Key key) {
        return keys.contains(key);
    }

    public boolean reachInto(UUID collection) {
        return keys.intersects(keysOf(collection));
    }

    private static Range<Key> keysOf(UUID collection) {
        KeyRange range = KeyRange.of(collection);
        return range.to() == null ? Range.atLeast(range.from()) : Range.closedOpen(range.from(), range.to());
    }
}
