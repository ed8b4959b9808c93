package cutline.restore.preview;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import cutline.archive.RunSet;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.diff.ClusterAtHorizon;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.Version;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * How many documents of each collection one shard's log names since some time. A long log is sampled.
 *
 * @param logBytes how much of the log a rewind would read
 * @param newest the time of the last change seen
 */
record ChangeCount(Multiset<UUID> documents, long logBytes, ClusterTime newest) {
    private static final long SAMPLE_BYTES = 32 << 20;
    private static final int SAMPLED_PIECES = 64;
    private static final int PIECES_AT_ONCE = 8;

    static ChangeCount of(ClusterAtHorizon present, String shard, Set<UUID> collections, ClusterTime since) {
        Multiset<UUID> documents = ConcurrentHashMultiset.create();
        RunSet runs = present.logRuns(shard, since);
        KeyRange all = KeyRange.spanning(collections);
        long logBytes = present.reader().estimateBytes(runs.in(all), all);
        List<KeyRange> pieces = logBytes <= SAMPLE_BYTES
                ? List.of(all)
                : all.cutAt(present.reader().splitPoints(runs.in(all), all, SAMPLE_BYTES / SAMPLED_PIECES));
        int step = Math.ceilDiv(pieces.size(), SAMPLED_PIECES);
        List<KeyRange> sample = Lists.transform(Lists.partition(pieces, step), some -> some.get(some.size() / 2));
        int atOnce = LargeDocuments.areIn(runs.in(all)) ? 1 : PIECES_AT_ONCE;
        List<ClusterTime> newest = Parallel.map(atOnce, sample, piece -> {
            ClusterTime latest = since;
            try (Cursor<Version> versions = present.changes(runs, piece, since)
                    .filter(version -> collections.contains(version.key().collection()))) {
                for (Key previous = null; versions.hasNext(); ) {
                    Version version = versions.next();
                    documents.add(version.key().collection(), version.key().equals(previous) ? 0 : step);
                    latest = latest.max(version.time());
                    previous = version.key();
                }
            }
            return latest;
        });
        return new ChangeCount(documents, logBytes, Collections.max(newest));
    }
}
