package cutline.compaction;

import cutline.base.ClusterTime;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.Version;
import java.util.List;
import java.util.UUID;

/** The base of a group that has lost its catalog, so that the other groups' can be kept. Every reader refuses its one entry. */
record LostCatalog(ClusterTime time) implements Rewrite.Source {
    private static final Key ENTRY = Key.ofCatalogEntry(new UUID(-1, -1));

    @Override
    public List<RunRef> runsFor(KeyRange range) {
        return List.of();
    }

    @Override
    public List<Key> splitPoints(KeyRange range, long pieceBytes) {
        return List.of();
    }

    @Override
    public Cursor<Version> versions(KeyRange range) {
        return Cursor.of(range.contains(ENTRY) ? GroupAt.blank(ENTRY).asImage(ENTRY, time, false) : List.of());
    }
}
