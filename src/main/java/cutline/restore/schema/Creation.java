package cutline.restore.schema;

import com.google.common.collect.Maps;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.mongo.ValidatorSyntax;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;

/** Creates an empty collection, time series or view, unless its name is taken. */
public record Creation(Hosts hosts) {
    private static final String SERIES = "timeseries";

    /** {@code options} are {@link cutline.mongo.Creatable}, and {@code stored} is what they were made from. */
    public void create(Name visible, BsonDocument options, BsonDocument stored) {
        if (!options.containsKey(SERIES)) {
            // The cluster keeps no record of a new unsharded collection, so there is nothing for a router to
            // coordinate.
            createPlain(hosts.homeOf(visible.db()), visible, options);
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
}
