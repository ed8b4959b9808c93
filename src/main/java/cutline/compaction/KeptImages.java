package cutline.compaction;

import cutline.past.UnfinishedDrops;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.Version;
import java.util.List;
import java.util.stream.Stream;

/** What a group's base for a kept backup holds. */
record KeptImages(Images images, UnfinishedDrops drops) implements Rewrite.Source {
    /** With the backup's time, they identify what this gives. */
    List<String> inputs() {
        return drops.starts().stream().map(start -> "drop at " + start).toList();
    }

    @Override
    public List<RunRef> runsFor(KeyRange range) {
        return Stream.concat(images.runsFor(range).stream(), drops.runsFor(range))
                .distinct()
                .toList();
    }

    @Override
    public List<Key> splitPoints(KeyRange range, long pieceBytes) {
        return images.splitPoints(range, pieceBytes);
    }

    @Override
    public Cursor<Version> versions(KeyRange range) {
        return drops.addedTo(images.versions(range), range);
    }
}
