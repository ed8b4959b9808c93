package cutline.restore.schema;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.Definitions;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * Brings the target's views to the desired state, by fenced edits of {@code system.views}. Unlike {@code create} and
 * {@code drop}, these can touch only a view, and the server does not check one view against the others. So no order of them
 * can fail half-way, and it is for the checks before the restore to refuse views that cannot exist together.
 */
public record Views(Hosts hosts, DesiredState desired, String operation) {
    public static final String TABLE = "system.views";
    private static final String COLLATION = "collation";

    /** Removes the views that did not exist, which frees their names. A copy under a new name removes nothing. */
    public void removeSurplus() {
        if (isCopy()) {
            return;
        }
        Set<Name> wanted = wantedNames();
        byDatabase(
                Sets.filter(
                        present(listing()).keySet(), view -> desired.scope().covers(view) && !wanted.contains(view)),
                this::remove);
    }

    /** Call it once the collections have their names. */
    public void define() {
        LiveCatalog live = listing();
        Map<Name, BsonDocument> present = present(live);
        Set<Name> series = desired.timeSeriesViews().keySet();
        // Renaming a time series' buckets leaves their view behind.
        for (Planned collection :
                Iterables.filter(desired.collections(), each -> each.source().isTimeSeries())) {
            Name staging = collection.staging(operation).visible();
            BsonDocument definition = present.get(staging);
            if (definition != null) {
                Name buckets = collection.name();
                if (series.contains(buckets.visible())) {
                    put(
                            buckets.visible(),
                            definition.append("viewOn", new BsonString(buckets.collection())),
                            present,
                            live);
                }
                remove(staging);
            }
        }
        byDatabase(
                desired.views().keySet(),
                name -> put(
                        name, Objects.requireNonNull(desired.views().get(name)).definition(), present, live));
        // The server lets a definition in beside a collection that a client has made since the listing, and hides the
        // view.
        Supplier<LiveCatalog> afterwards = Suppliers.memoize(this::listing);
        wantedNames().forEach(view -> requireNoCollection(view, afterwards.get()));
    }

    /** Writes are blocked meanwhile, and a cluster may have a database for each tenant. */
    private static void byDatabase(Set<Name> views, Consumer<Name> work) {
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE, Multimaps.index(views, Name::db).asMap().values(), some -> some.forEach(work));
    }

    private static void requireNoCollection(Name view, LiveCatalog live) {
        if (live.collections().containsKey(view)) {
            throw new Failure("something else created the collection " + view + ", where a view belongs");
        }
    }

    /** After {@link #define}: a view that is missing, surplus or defined otherwise. */
    public Optional<Name> firstWrong(LiveCatalog live) {
        Set<Name> present = Sets.filter(live.views().keySet(), desired.scope()::covers);
        return Sets.symmetricDifference(present, wantedNames()).stream()
                .findFirst()
                .or(() -> desired.views().keySet().stream()
                        .filter(name -> !isAsWanted(name, live.views().getOrDefault(name, new BsonDocument())))
                        .findFirst());
    }

    public Set<Name> wantedNames() {
        Set<Name> wanted = new HashSet<>(desired.views().keySet());
        wanted.addAll(desired.timeSeriesViews().keySet());
        return wanted;
    }

    private boolean isAsWanted(Name name, BsonDocument definition) {
        return Optional.ofNullable(desired.views().get(name))
                .filter(view -> Definitions.sameView(view.definition(), definition))
                .isPresent();
    }

    private void put(Name view, BsonDocument definition, Map<Name, BsonDocument> present, LiveCatalog live) {
        BsonDocument namesake = present.get(view);
        if (namesake != null && Definitions.sameView(namesake, definition)) {
            return;
        }
        requireNoCollection(view, live);
        if (namesake != null && isCopy()) {
            throw new Failure(view + " exists, and --as never overwrites");
        }
        store(hosts, view, definition, live.collections().containsKey(new Name(view.db(), TABLE)), namesake != null);
    }

    /** For a server that has neither a view nor a collection of that name. */
    public static void add(Hosts hosts, Name view, BsonDocument definition) {
        store(hosts, view, definition, false, false);
    }

    private static void store(Hosts hosts, Name view, BsonDocument definition, boolean hasTable, boolean replaces) {
        Endpoint home = hosts.homeOf(view.db());
        Name table = new Name(view.db(), TABLE);
        if (!hasTable) {
            new SmallTable(home, table, hosts.fence()).create(new BsonDocument());
        }
        BsonDocument stored = definition.clone().append("_id", new BsonString(view.toString()));
        stored.computeIfPresent(COLLATION, (_, _) -> collationOn(home, definition));
        hosts.fence()
                .write(home, List.of(replaces ? FencedEdit.replace(table, stored) : FencedEdit.insert(table, stored)));
    }

    /** With the target's own version of the collation library: with another, it refuses to list the database. */
    private static BsonDocument collationOn(Endpoint home, BsonDocument definition) {
        BsonDocument wanted = Definitions.collation(definition);
        BsonDocument query = Fields.of("find", "system.version", COLLATION, wanted);
        return RawDocument.of(home.run(Server.ADMIN, Fields.of("explain", query, "verbosity", "queryPlanner")))
                .decode()
                .getDocument("queryPlanner")
                .getDocument(COLLATION, wanted);
    }

    private void remove(Name view) {
        BsonDocument delete = FencedEdit.delete(new Name(view.db(), TABLE), Fields.of("_id", view));
        hosts.fence().write(hosts.homeOf(view.db()), List.of(delete));
    }

    private boolean isCopy() {
        return desired.scope().as() != null;
    }

    private LiveCatalog listing() {
        return LiveCatalog.read(hosts, desired.scope()::touches);
    }

    private Map<Name, BsonDocument> present(LiveCatalog live) {
        Map<Name, BsonDocument> definitions = new HashMap<>();
        List<String> databases =
                live.views().keySet().stream().map(Name::db).distinct().toList();
        Parallel.flatMap(Hosts.SIDE_BY_SIDE, databases, db -> hosts.homeOf(db).find(db, TABLE, new BsonDocument()))
                .forEach(definition -> definitions.put(Name.parse(Fields.text(definition, "_id")), definition));
        return definitions;
    }
}
