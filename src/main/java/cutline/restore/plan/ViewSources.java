package cutline.restore.plan;

import cutline.bson.Fields;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** The collections and views, all of its own database, that a view reads. */
public final class ViewSources {
    private static final String PIPELINE = "pipeline";

    private ViewSources() {}

    public static Set<String> of(BsonDocument options) {
        Set<String> sources = new HashSet<>();
        renamed(options, source -> {
            sources.add(source);
            return source;
        });
        return sources;
    }

    /** A copy of a view's options, in which each collection or view that it reads has been through {@code rename}. */
    public static BsonDocument renamed(BsonDocument options, UnaryOperator<String> rename) {
        BsonDocument copy = options.clone();
        renameIn(copy, "viewOn", rename);
        renameInPipeline(copy.get(PIPELINE), rename);
        return copy;
    }

    private static void renameInPipeline(@Nullable BsonValue pipeline, UnaryOperator<String> rename) {
        if (pipeline == null || !pipeline.isArray()) {
            return;
        }
        for (BsonValue element : pipeline.asArray()) {
            BsonDocument stage = element.asDocument();
            renameIn(stage, "$unionWith", rename);
            for (String join : List.of("$lookup", "$graphLookup", "$unionWith")) {
                if (stage.get(join) instanceof BsonDocument settings) {
                    renameIn(settings, "from", rename);
                    renameIn(settings, "coll", rename);
                    renameInPipeline(settings.get(PIPELINE), rename);
                }
            }
            if (stage.get("$facet") instanceof BsonDocument facets) {
                facets.values().forEach(facet -> renameInPipeline(facet, rename));
            }
        }
    }

    private static void renameIn(BsonDocument document, String field, UnaryOperator<String> rename) {
        if (document.isString(field)) {
            document.put(field, new BsonString(rename.apply(Fields.text(document, field))));
        }
    }
}
