package cutline.restore.route;

import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.schema.BuildAborter;
import cutline.restore.schema.RoutingEntries.Rename;
import java.util.Map;
import java.util.UUID;
import org.bson.BsonDocument;

/** Renames and drops on one group's primary, which waits for no majority. The server refuses each once it has been done. */
record LocalRenames(Hosts hosts, Endpoint group) {
    void rename(Rename rename) {
        try (BuildAborter _ = abortingBuilds(hosts, rename)) {
            send(group, command(rename).append("writeConcern", Fields.of("w", 1)));
        }
    }

    void drop(Name name, UUID uuid) {
        group.changeUnlessDone(
                name.db(),
                Fields.of("drop", name.collection(), "collectionUUID", uuid, "writeConcern", Fields.of("w", 1)),
                ErrorCodes.UUID_MISMATCH,
                ErrorCodes.NAMESPACE_NOT_FOUND);
    }

    static BsonDocument command(Rename rename) {
        BsonDocument command =
                Fields.of("renameCollection", rename.from(), "to", rename.to(), "collectionUUID", rename.incoming());
        if (rename.outgoing() != null) {
            command.putAll(Fields.of("dropTarget", rename.outgoing()));
        }
        return command;
    }

    static void send(Endpoint server, BsonDocument rename) {
        server.changeUnlessDone(
                Server.ADMIN,
                rename,
                ErrorCodes.UUID_MISMATCH,
                ErrorCodes.NAMESPACE_NOT_FOUND,
                ErrorCodes.NAMESPACE_EXISTS);
    }

    static BuildAborter abortingBuilds(Hosts hosts, Rename rename) {
        return BuildAborter.start(
                hosts,
                rename.outgoing() == null
                        ? Map.of(rename.from(), rename.incoming())
                        : Map.of(rename.from(), rename.incoming(), rename.to(), rename.outgoing()));
    }
}
