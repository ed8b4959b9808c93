package cutline.monitor;

import cutline.control.UnwrittenIndex;
import cutline.restore.preview.UnwrittenIndexes;
import java.util.List;
import java.util.stream.Stream;

/** Names the indexes that would hold up a restore by files. */
record IndexFindings(UnwrittenIndexes indexes, List<UnwrittenIndex> drilled) {
    /** One for each index, as each has its own remedy. */
    List<Finding> findings() {
        List<Finding> found = Stream.concat(indexes.byDefinition().stream(), indexes.among(drilled).stream())
                .map(index -> Finding.warning(
                        "A restore by files would leave the index " + index.describe()
                                + " to the server, which can take hours for a large collection.",
                        "Change the index or the documents, or plan on --defer-indexes. See docs/indexes.md."))
                .toList();
        if (found.isEmpty()) {
            return List.of(Finding.good("Indexes: a restore by files writes all that are defined."
                    + " A drill finds any that an odd document rules out."));
        }
        return found;
    }
}
