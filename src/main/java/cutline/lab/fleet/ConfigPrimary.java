package cutline.lab.fleet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.mongodb.client.model.Filters;
import cutline.mongo.Cluster;
import cutline.mongo.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.conversions.Bson;

/** What the config group's primary knows of the work that agents give it. */
record ConfigPrimary(Server server) {
    static ConfigPrimary of(Cluster cluster) {
        String seeds = cluster.config()
                .run(Server.ADMIN, Server.command("serverStatus"))
                .getDocument("sharding")
                .getString("configsvrConnectionString")
                .getValue();
        return new ConfigPrimary(cluster.connector().primary(seeds));
    }

    /** The commands received since it started, MongoDB's own included. */
    Multiset<String> commands() {
        Multiset<String> commands = HashMultiset.create();
        server.run(Server.ADMIN, Server.command("serverStatus"))
                .getDocument("metrics")
                .getDocument("commands")
                .forEach((name, counts) -> {
                    if (counts.isDocument() && counts.asDocument().isNumber("total")) {
                        commands.add(
                                name, counts.asDocument().getNumber("total").intValue());
                    }
                });
        return commands;
    }

    /** The oplog's inserts into the control tables, which carry the time in milliseconds. */
    List<BsonDocument> inserts(Bson filter) {
        List<String> tables = Stream.of("state", "events")
                .map(name -> "admin.cutline." + name)
                .toList();
        return server.client()
                .getDatabase("local")
                .getCollection("oplog.rs", BsonDocument.class)
                .find(Filters.and(Filters.in("ns", tables), Filters.eq("op", "i"), filter))
                .into(new ArrayList<>());
    }
}
