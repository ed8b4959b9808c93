package cutline.restore.preview;

import com.google.common.collect.Maps;
import cutline.archive.RunSet;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.diff.ClusterAtHorizon;
import cutline.restore.preview.RangeSampler.Piece;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.Version;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How many documents of each collection one shard's log names since some time. A long log is sampled.
 *
 * @param logBytes how much of the log a rewind would read
 * @param newest the time of the last change seen
 */
record ChangeCount(Map<UUID, Long> documents, long logBytes, ClusterTime newest) {
    private static final long PIECE_BYTES = 512 << 10;
    private static final int MOST_PIECES = 64;
    private static final int LEAST_PIECES = 8;
    private static final int PIECES_IN_THE_CLUSTER = 512;
    private static final int PIECES_AT_ONCE = 8;

    static ChangeCount of(
            ClusterAtHorizon present, String shard, Set<UUID> collections, ClusterTime since, int shards) {
        Map<UUID, Double> documents = new ConcurrentHashMap<>();
        RunSet runs = present.logRuns(shard, since);
        KeyRange all = KeyRange.spanning(collections);
        long logBytes = present.reader().estimateBytes(runs.in(all), all);
        int places = Math.clamp(PIECES_IN_THE_CLUSTER / shards, LEAST_PIECES, MOST_PIECES);
        RangeSampler sampler = RangeSampler.of(runs, present.reader());
        List<Piece> sample = logBytes <= places * PIECE_BYTES
                ? List.of(new Piece(all, 1))
                : sampler.pieces(sampler.stretches(all, places), places, places * PIECE_BYTES, logBytes);
        int atOnce = LargeDocuments.areIn(runs.in(all)) ? 1 : PIECES_AT_ONCE;
        List<ClusterTime> newest = Parallel.map(atOnce, sample, piece -> {
            ClusterTime latest = since;
            try (Cursor<Version> versions = present.changes(runs, piece.range(), since)
                    .filter(version -> collections.contains(version.key().collection()))) {
                for (Key previous = null; versions.hasNext(); ) {
                    Version version = versions.next();
                    documents.merge(
                            version.key().collection(),
                            version.key().equals(previous) ? 0 : piece.weight(),
                            Double::sum);
                    latest = latest.max(version.time());
                    previous = version.key();
                }
            }
            return latest;
        });
        return new ChangeCount(
                Map.copyOf(Maps.transformValues(documents, Math::round)), logBytes, Collections.max(newest));
    }
}
