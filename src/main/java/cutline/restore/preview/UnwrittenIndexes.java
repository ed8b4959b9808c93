package cutline.restore.preview;

import cutline.control.UnwrittenIndex;
import cutline.fold.CatalogEntry;
import cutline.past.Name;
import cutline.restore.files.FileChoice;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The indexes that a restore by files would leave to the server. Most are known by their definition. One that a single odd
 * document rules out shows only to a build of all the documents, so it is known from the last drill.
 */
public record UnwrittenIndexes(DesiredState desired) {
    public List<UnwrittenIndex> byDefinition() {
        return desired.collections().stream()
                .flatMap(collection -> new FileChoice(collection)
                        .serverBuilt().entrySet().stream()
                                .map(index -> new UnwrittenIndex(nameOf(collection), index.getKey(), index.getValue())))
                .toList();
    }

    /** Those of {@code drilled} that are to be restored. */
    public List<UnwrittenIndex> among(List<UnwrittenIndex> drilled) {
        Set<List<String>> restored = desired.collections().stream()
                .flatMap(collection -> collection.source().indexes().stream()
                        .map(spec -> List.of(nameOf(collection), CatalogEntry.indexName(spec))))
                .collect(Collectors.toSet());
        return drilled.stream()
                .filter(index -> restored.contains(List.of(index.collection(), index.index())))
                .toList();
    }

    /** In the backup, as it may be restored under another. */
    private static String nameOf(Planned collection) {
        return new Name(collection.source().db(), collection.source().name())
                .visible()
                .toString();
    }
}
