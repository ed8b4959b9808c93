package cutline.restore.target;

import com.google.common.collect.Sets;
import cutline.bson.Fields;
import cutline.mongo.Server;
import cutline.restore.plan.Blueprint;
import cutline.restore.plan.Name;
import cutline.restore.plan.Planned;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * Brings the target's views to the blueprint. A late {@code drop} of a view would remove a restored collection that has
 * taken its name, so definitions are edited in {@code system.views} with {@code applyOps}, which can touch only a view.
 */
record Views(Hosts hosts, Blueprint blueprint, String operation, Runnable stillLeading) {
    static final String TABLE = "system.views";
    private static final String COLLATION = "collation";

    /** Removes the views that did not exist, which frees their names. */
    void removeSurplus() {
        Set<Name> wanted = wantedNames();
        for (Name view : present().keySet()) {
            if (blueprint.scope().covers(view) && !wanted.contains(view)) {
                remove(view);
            }
        }
    }

    /** Call it once the collections have their names. */
    void define() {
        Map<Name, BsonDocument> present = present();
        Map<Name, BsonDocument> absent = new HashMap<>();
        blueprint.views().forEach((name, view) -> {
            BsonDocument namesake = present.get(name);
            if (namesake != null && meaning(namesake).equals(meaning(view.definition()))) {
                return;
            }
            if (namesake != null && collation(namesake).equals(collation(view.definition()))) {
                // The target's own version of the collation: with another, it refuses to list the database.
                BsonDocument definition = view.definition().clone();
                definition.computeIfPresent(COLLATION, (_, _) -> namesake.get(COLLATION));
                replace(name, definition);
                return;
            }
            if (namesake != null) {
                remove(name);
            }
            absent.put(name, Indexes.withoutCollationVersion(view.options()));
        });
        absent.forEach(this::create);
        for (Planned collection : blueprint.collections()) {
            Name staging = collection.staging(operation).visible();
            BsonDocument definition = present.get(staging);
            if (definition != null) {
                moveTimeSeriesView(staging, definition, collection.name(), present);
            }
        }
    }

    /** After {@link #define}: a view that is missing, surplus or defined otherwise. */
    Optional<Name> firstWrong(Catalog live) {
        Set<Name> present = Sets.filter(live.views().keySet(), blueprint.scope()::covers);
        return Sets.symmetricDifference(present, wantedNames()).stream()
                .findFirst()
                .or(() -> blueprint.views().entrySet().stream()
                        .filter(view -> !meaning(view.getValue().options())
                                .equals(meaning(live.views().getOrDefault(view.getKey(), new BsonDocument()))))
                        .map(Map.Entry::getKey)
                        .findFirst());
    }

    /** As text, because the order of a pipeline's fields counts. */
    private static String meaning(BsonDocument options) {
        return Fields.of(
                        "on",
                        options.get("viewOn", BsonNull.VALUE),
                        "by",
                        options.get("pipeline", BsonNull.VALUE),
                        COLLATION,
                        collation(options))
                .toJson();
    }

    private static BsonValue collation(BsonDocument options) {
        return Indexes.withoutCollationVersion(options).get(COLLATION, BsonNull.VALUE);
    }

    Set<Name> wantedNames() {
        Set<Name> wanted = new HashSet<>(blueprint.views().keySet());
        blueprint.collections().stream()
                .map(Planned::name)
                .filter(Name::holdsBuckets)
                .forEach(buckets -> wanted.add(buckets.visible()));
        return wanted;
    }

    /** Renaming buckets leaves their view behind. */
    private void moveTimeSeriesView(
            Name staging, BsonDocument definition, Name buckets, Map<Name, BsonDocument> present) {
        BsonDocument moved =
                identified(buckets.visible(), definition).append("viewOn", new BsonString(buckets.collection()));
        if (present.containsKey(buckets.visible())) {
            replace(buckets.visible(), moved);
        } else {
            edit(staging.db(), Fields.of("op", "i", "o", moved));
        }
        remove(staging);
    }

    private void create(Name view, BsonDocument options) {
        BsonDocument create = Fields.of("create", view.collection());
        create.putAll(options);
        stillLeading.run();
        hosts.router().change(view.db(), create);
    }

    private void replace(Name view, BsonDocument definition) {
        edit(view.db(), Fields.of("op", "u", "o2", Fields.of("_id", view), "o", identified(view, definition)));
    }

    private void remove(Name view) {
        edit(view.db(), Fields.of("op", "d", "o", Fields.of("_id", view)));
    }

    private void edit(String db, BsonDocument entry) {
        Endpoint home = hosts.homeOf(db);
        entry.putAll(Fields.of("ns", new Name(db, TABLE)));
        stillLeading.run();
        home.change(Server.ADMIN, Fields.of("applyOps", List.of(entry)));
    }

    private Map<Name, BsonDocument> present() {
        Map<Name, BsonDocument> definitions = new HashMap<>();
        Catalog.read(hosts, blueprint.scope()::touches).views().keySet().stream()
                .map(Name::db)
                .distinct()
                .flatMap(db -> hosts.homeOf(db).find(db, TABLE, new BsonDocument()).stream())
                .forEach(definition -> definitions.put(Name.parse(Fields.text(definition, "_id")), definition));
        return definitions;
    }

    private static BsonDocument identified(Name view, BsonDocument definition) {
        return definition.clone().append("_id", new BsonString(view.toString()));
    }
}
