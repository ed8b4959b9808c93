package cutline.log;

import static cutline.mongo.OplogSince.timeOf;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.mongo.Endpoint;
import cutline.mongo.OplogSince;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import cutline.oplog.FormChange;
import cutline.oplog.Namespaces;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** Supplies the write to {@code system.views} that a {@link FormChange} makes and does not log. */
final class UnloggedViews {
    private static final String TABLE = "system.views";

    /** A database's table of views, which stays that one {@code through} some time. */
    private record ViewTable(Optional<UUID> uuid, ClusterTime through) {}

    private final Supplier<Server> member;
    private final Map<String, ViewTable> tables = new HashMap<>();

    /** @param member one that has applied every entry read so far */
    UnloggedViews(Supplier<Server> member) {
        this.member = member;
    }

    /** Versions must come in order of time. */
    Optional<Version> after(Version version) {
        return FormChange.of(version)
                .filter(change -> change.removesView() || change.makesView())
                .flatMap(change -> tableAt(change.db(), version.time()).map(table -> write(table, change, version)));
    }

    private Version write(UUID table, FormChange change, Version rename) {
        BsonDocument id = Fields.of("_id", change.db() + "." + change.series());
        Key key = Key.of(table, SortKey.ofId(RawDocument.of(id)));
        if (change.removesView()) {
            return new Version(key, rename.time(), rename.ordinal(), Kind.DELETE, new byte[0]);
        }
        // It may be gone again. A restore needs to know only that it was there, as the server derives its pipeline.
        BsonDocument view = first(
                        change.db(), Fields.of("find", TABLE, "filter", id.append("viewOn", bucketsOf(change))))
                .orElseGet(() -> id.append("pipeline", new BsonArray()));
        return new Version(
                key,
                rename.time(),
                rename.ordinal(),
                Kind.INSERT,
                RawDocument.of(view).copy());
    }

    private static BsonString bucketsOf(FormChange change) {
        return new BsonString(Namespaces.BUCKETS_PREFIX + change.series());
    }

    private Optional<UUID> tableAt(String db, ClusterTime time) {
        ViewTable known = tables.get(db);
        if (known == null || time.isAfter(known.through())) {
            known = lookUp(db, time);
            tables.put(db, known);
        }
        return known.uuid();
    }

    /** It is the first that has been dropped since, or else the one that is there. */
    private ViewTable lookUp(String db, ClusterTime time) {
        Endpoint source = new Endpoint(member.get(), () -> {});
        ClusterTime now = timeOf(source.run(Server.ADMIN, Server.command("hello"))
                .getDocument("lastWrite")
                .getDocument("opTime"));
        Optional<UUID> listed = first(db, Fields.of("listCollections", 1, "filter", Fields.of("name", TABLE)))
                .map(table -> table.getDocument("info").getBinary("uuid").asUuid());
        BsonDocument drops = Fields.of("ns", db + ".$cmd", "o.drop", TABLE);
        return new OplogSince(_ -> List.of(), source, time)
                .find(drops, new BsonDocument(), 1).stream()
                        .findFirst()
                        .map(drop ->
                                new ViewTable(Optional.of(drop.getBinary("ui").asUuid()), timeOf(drop)))
                        .orElse(new ViewTable(listed, now));
    }

    private Optional<BsonDocument> first(String db, BsonDocument command) {
        try (RawCursor found = member.get().open(db, command)) {
            return found.batchInPlace().stream().findFirst().map(RawDocument::decode);
        }
    }
}
