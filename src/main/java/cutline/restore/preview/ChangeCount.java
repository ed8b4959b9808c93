package cutline.restore.preview;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import cutline.archive.RunSet;
import cutline.base.ClusterTime;
import cutline.diff.ClusterAtHorizon;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Version;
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

    static ChangeCount of(ClusterAtHorizon present, String shard, Set<UUID> collections, ClusterTime since) {
        Multiset<UUID> documents = HashMultiset.create();
        ClusterTime newest = since;
        RunSet runs = present.logRuns(shard, since);
        KeyRange all = KeyRange.spanning(collections);
        long logBytes = present.reader().estimateBytes(runs.in(all), all);
        List<KeyRange> pieces = logBytes <= SAMPLE_BYTES
                ? List.of(all)
                : all.cutAt(present.reader().splitPoints(runs.in(all), all, SAMPLE_BYTES / SAMPLED_PIECES));
        int step = Math.ceilDiv(pieces.size(), SAMPLED_PIECES);
        for (int piece = step / 2; piece < pieces.size(); piece += step) {
            try (Cursor<Version> versions = present.changes(runs, pieces.get(piece), since)
                    .filter(version -> collections.contains(version.key().collection()))) {
                for (Key previous = null; versions.hasNext(); ) {
                    Version version = versions.next();
                    documents.add(version.key().collection(), version.key().equals(previous) ? 0 : step);
                    newest = newest.max(version.time());
                    previous = version.key();
                }
            }
        }
        return new ChangeCount(documents, logBytes, newest);
    }
}
