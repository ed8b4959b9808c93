package cutline.restore.schema;

import com.google.common.collect.Maps;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.mongo.Creatable;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Release;
import cutline.mongo.Server;
import cutline.mongo.ValidatorSyntax;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/** Creates an empty collection, time series or view, unless its name is taken. */
public record Creation(Hosts hosts, Function<String, Endpoint> homes) {
    private static final String SERIES = "timeseries";

    /** The largest cap there is. A collection whose cap was lowered holds more than that allows. */
    private static final long NO_CAP = 1L << 50;

    private static final BsonInt32 OLD_VERSION = new BsonInt32(1);
    private static final BsonDocument OLD_ID_INDEX =
            Fields.of("v", OLD_VERSION, "key", Fields.of("_id", 1), "name", CatalogEntry.ID_INDEX);

    public Creation(Hosts hosts) {
        this(hosts, hosts::homeOf);
    }

    /** For many collections at once. The caller must show afterwards that no database has moved. */
    public static Creation askingOnceForEachHome(Hosts hosts) {
        Map<String, Endpoint> homes = new ConcurrentHashMap<>();
        return new Creation(hosts, db -> homes.computeIfAbsent(db, hosts::homeOf));
    }

    /** One that can take all of {@code source}'s documents, as it has no cap or expiry yet. A time series may be named by its buckets. */
    public void createToFill(Name name, CollectionAt source, Release target) {
        BsonDocument options = options(source, target);
        if (source.isCapped() && !source.keepsInsertionOrder()) {
            createClusteredCapped(name, options);
        } else {
            create(name.visible(), options, source.options());
        }
    }

    /** The same with its stored UUID and options, but for the cap, on a server where nothing expires. A time series gets no view. */
    public void replayToFill(Name name, CollectionAt source) {
        BsonDocument options = source.options().clone();
        if (source.isCapped()) {
            options.remove("max");
            options.putAll(Fields.of("size", NO_CAP));
        }
        BsonDocument entry = replayed(name, source.uuid(), options, source.indexes());
        hosts.homeOf(name.db()).change(Server.ADMIN, Fields.of("applyOps", List.of(entry)));
    }

    /** The entry for {@code applyOps} that creates it, with only the first of its {@code indexes}, that on {@code _id}. */
    public static BsonDocument replayed(Name name, UUID uuid, BsonDocument options, List<BsonDocument> indexes) {
        BsonDocument create = Fields.of("create", name.collection());
        create.putAll(options);
        indexes.stream()
                .filter(spec ->
                        CatalogEntry.indexName(spec).equals(CatalogEntry.ID_INDEX) && !spec.containsKey("clustered"))
                .forEach(spec -> create.put("idIndex", spec));
        return Fields.of("op", "c", "ns", name.db() + ".$cmd", "ui", uuid, "o", create);
    }

    /** {@code options} are {@link cutline.mongo.Creatable}, and {@code stored} is what they were made from. */
    public void create(Name visible, BsonDocument options, BsonDocument stored) {
        if (!options.containsKey(SERIES)) {
            // The cluster keeps no record of a new unsharded collection, so there is nothing for a router to
            // coordinate.
            createPlain(homes.apply(visible.db()), visible, options);
        } else if (!Rejected.unless(
                () -> send(hosts.router(), visible, options), ErrorCodes.INVALID_OPTIONS, ErrorCodes.BAD_VALUE)) {
            replaySeries(visible, options, stored);
        }
    }

    /** The documents matter more than a validator that the server can no longer apply. */
    private static void createPlain(Endpoint home, Name name, BsonDocument options) {
        try {
            send(home, name, options);
        } catch (Rejected rejected) {
            if (!ValidatorSyntax.isBrokenIn(options, home.server())) {
                throw rejected;
            }
            BsonDocument without = options.clone();
            without.remove(ValidatorSyntax.OPTION);
            send(home, name, without);
        }
    }

    /**
     * {@code $out} and older servers make time series whose fields {@code create} refuses, such as {@code _id} or
     * {@code $m}. A server still takes their buckets from an oplog entry.
     */
    private void replaySeries(Name visible, BsonDocument options, BsonDocument stored) {
        Endpoint home = hosts.homeOf(visible.db());
        boolean viewless = hosts.hasViewlessSeries();
        String buckets = (viewless ? visible : visible.buckets()).collection();
        BsonDocument create = Fields.of("create", buckets, "clusteredIndex", true);
        create.putAll(options);
        create.putAll(Maps.filterKeys(stored, option -> !viewless && option.equals("validator")));
        BsonDocument entry = Fields.of("op", "c", "ns", visible.db() + ".$cmd", "o", create);
        home.change(Server.ADMIN, Fields.of("applyOps", List.of(entry)));
        if (viewless) {
            return;
        }

        send(home, visible, viewOfSeries(visible, options));
    }

    /** The options of the view that the server makes for buckets with {@code options}. */
    public static BsonDocument viewOfSeries(Name visible, BsonDocument options) {
        String buckets = visible.buckets().collection();
        BsonDocument fields = options.getDocument(SERIES).clone();
        fields.keySet().retainAll(Set.of("timeField", "metaField", "bucketMaxSpanSeconds"));
        BsonDocument view =
                Fields.of("viewOn", buckets, "pipeline", List.of(Fields.of("$_internalUnpackBucket", fields)));
        view.putAll(Maps.filterKeys(options, "collation"::equals));
        return view;
    }

    private static void send(Endpoint server, Name name, BsonDocument options) {
        BsonDocument create = Fields.of("create", name.collection());
        create.putAll(options);
        Rejected.unless(() -> server.change(name.db(), create), ErrorCodes.NAMESPACE_EXISTS);
    }

    /** Only a conversion makes these. That is done under another name, so that a late one cannot replace a filled copy. */
    private void createClusteredCapped(Name staging, BsonDocument options) {
        Name template = new Name(staging.db(), staging.collection() + ".mould");
        options.keySet().removeAll(List.of("capped", "size"));
        create(template, options, options);
        Endpoint router = hosts.router();
        Endpoint home = hosts.homeOf(template.db());
        Endpoint converter = Release.of(home.server()).convertsToCappedByRouter() ? router : home;
        converter.change(template.db(), Fields.of("convertToCapped", template.collection(), "size", NO_CAP));
        BsonDocument rename = Fields.of("renameCollection", template, "to", staging);
        if (!Rejected.unless(
                () -> router.change(Server.ADMIN, rename),
                ErrorCodes.NAMESPACE_EXISTS,
                ErrorCodes.NAMESPACE_NOT_FOUND)) {
            Rejected.unless(
                    () -> router.change(template.db(), Fields.of("drop", template.collection())),
                    ErrorCodes.NAMESPACE_NOT_FOUND);
        }
    }

    /** Nothing may expire or be evicted while it is filled. */
    private static BsonDocument options(CollectionAt source, Release target) {
        BsonDocument options = Creatable.options(source.options(), target);
        options.remove("expireAfterSeconds");
        source.indexes().stream()
                .filter(spec ->
                        CatalogEntry.indexName(spec).equals(CatalogEntry.ID_INDEX) && OLD_VERSION.equals(spec.get("v")))
                .forEach(_ -> options.put("idIndex", OLD_ID_INDEX));
        if (source.isCapped()) {
            options.remove("max");
            options.putAll(Fields.of("size", NO_CAP));
        }
        return options;
    }
}
