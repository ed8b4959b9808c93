package cutline.restore.files;

import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.restore.plan.Scope;
import org.bson.BsonDocument;

/** Tells a partial restore that is as good as a whole one, for one group. */
final class RestoredShare {
    private static final double NEGLIGIBLE = 0.01;

    private RestoredShare() {}

    static boolean isNearlyAll(Endpoint group, Scope scope, long restoredBytes) {
        long outside =
                group.run(Server.ADMIN, Fields.of("listDatabases", 1, "nameOnly", true)).getArray("databases").stream()
                        .map(database -> Fields.text(database.asDocument(), "name"))
                        .filter(Namespaces::isUserDatabase)
                        .mapToLong(db -> bytesOutside(group, scope, db))
                        .sum();
        return outside < NEGLIGIBLE * (outside + restoredBytes);
    }

    private static long bytesOutside(Endpoint group, Scope scope, String db) {
        if (!scope.touches(db)) {
            return group.run(db, Server.command("dbStats"))
                    .getNumber("dataSize")
                    .longValue();
        }
        BsonDocument list =
                Fields.of("listCollections", 1, "nameOnly", true, "filter", Fields.of("type", "collection"));
        return group.all(db, list).stream()
                .map(listed -> new Name(db, Fields.text(listed, "name")))
                .filter(name -> !name.inStaging() && !scope.covers(name))
                .mapToLong(name -> bytesOf(group, name))
                .sum();
    }

    private static long bytesOf(Endpoint group, Name name) {
        try {
            return group.run(name.db(), Fields.of("collStats", name.collection()))
                    .getNumber("size")
                    .longValue();
        } catch (Rejected rejected) {
            if (rejected.code() != ErrorCodes.NAMESPACE_NOT_FOUND) {
                throw rejected;
            }
            return 0;
        }
    }
}
