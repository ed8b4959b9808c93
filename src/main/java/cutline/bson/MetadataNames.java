package cutline.bson;

import java.util.Optional;
import java.util.Set;

/**
 * The top-level names under which a pipeline keeps its own notes on a document. A client may store them too. When a literal
 * with one becomes a pipeline's root, MongoDB 7.0 and 8.0 take the field for their own: they drop it, fail or abort.
 */
public final class MetadataNames {
    public static final Set<String> ALL = Set.of(
            "$changeStreamControlEvent",
            "$dis",
            "$indexKey",
            "$pt",
            "$randVal",
            "$score",
            "$scoreDetails",
            "$searchHighlights",
            "$searchRootDocumentId",
            "$searchScore",
            "$searchScoreDetails",
            "$searchSequenceToken",
            "$searchSortValues",
            "$sortKey",
            "$stream",
            "$textScore",
            "$vectorSearchScore");

    private MetadataNames() {}

    public static boolean areIn(byte[] document) {
        return firstIn(document).isPresent();
    }

    public static Optional<String> firstIn(byte[] document) {
        for (Field field : RawDocument.of(document)) {
            if (document[field.start() + 1] == '$' && ALL.contains(field.name())) {
                return Optional.of(field.name());
            }
        }
        return Optional.empty();
    }
}
