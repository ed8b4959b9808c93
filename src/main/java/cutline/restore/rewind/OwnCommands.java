package cutline.restore.rewind;

import com.google.common.collect.Maps;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.restore.audit.DefinitionChange;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.TtlRules;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * Knows the commands that a rewind sends to live collections: each holds expiry, or is a step towards the desired state. So
 * if it was a client's after all, the rewind has not taken it back.
 */
final class OwnCommands {
    private static final String HIDDEN = "hidden";
    private static final String INDEX = "index";

    private final Map<UUID, Planned> wanted;

    OwnCommands(DesiredState desired) {
        this.wanted = Maps.uniqueIndex(
                desired.collections(), collection -> collection.source().uuid());
    }

    boolean include(DefinitionChange change) {
        Planned collection = change.collection().map(wanted::get).orElse(null);
        if (collection == null) {
            return false;
        }
        Map<String, BsonDocument> indexes =
                Maps.uniqueIndex(Indexes.specsOf(collection.source()), CatalogEntry::indexName);
        BsonDocument command = change.body();
        return switch (change.verb()) {
            case DefinitionChange.RENAME -> change.renamedTo().orElseThrow().equals(collection.name());
            case "createIndexes", "startIndexBuild", "commitIndexBuild", "abortIndexBuild" ->
                Indexes.builtBy(command).stream().map(CatalogEntry::indexName).allMatch(indexes::containsKey);
            case "dropIndexes" -> !indexes.containsKey(Fields.text(command, INDEX));
            case "collMod" -> holdsOrHides(command, indexes);
            default -> false;
        };
    }

    private static boolean holdsOrHides(BsonDocument collMod, Map<String, BsonDocument> indexes) {
        BsonDocument index = collMod.getDocument(INDEX, new BsonDocument());
        BsonDocument spec = index.isString("name") ? indexes.get(Fields.text(index, "name")) : null;
        return Set.of("collMod", INDEX, TtlRules.SECONDS).containsAll(collMod.keySet())
                && Set.of("name", HIDDEN, TtlRules.SECONDS).containsAll(index.keySet())
                && Stream.of(collMod, index).map(TtlRules::seconds).allMatch(TtlRules::isHeld)
                && (!index.containsKey(HIDDEN)
                        || (spec != null && Fields.flag(spec, HIDDEN, false) == Fields.flag(index, HIDDEN, false)));
    }
}
