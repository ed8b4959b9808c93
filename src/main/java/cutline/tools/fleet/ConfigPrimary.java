package cutline.tools.fleet;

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
public record ConfigPrimary(Server server) {
    public static final String REPLICATION = "replication";

    public static ConfigPrimary of(Cluster cluster) {
        String seeds = cluster.config()
                .run(Server.ADMIN, Server.command("serverStatus"))
                .getDocument("sharding")
                .getString("configsvrConnectionString")
                .getValue();
        return new ConfigPrimary(cluster.connector().primary(seeds));
    }

    /** The commands received since it started, by name. The secondaries' all count as {@link #REPLICATION}. */
    public Multiset<String> commands() {
        BsonDocument metrics =
                server.run(Server.ADMIN, Server.command("serverStatus")).getDocument("metrics");
        Multiset<String> commands = HashMultiset.create();
        metrics.getDocument("commands").forEach((name, counts) -> {
            if (counts.isDocument() && counts.asDocument().isNumber("total")) {
                commands.add(
                        name.startsWith("replSet") ? REPLICATION : name,
                        counts.asDocument().getNumber("total").intValue());
            }
        });
        int fetches = metrics.getDocument("repl")
                .getDocument("network")
                .getDocument("oplogGetMoresProcessed")
                .getNumber("num")
                .intValue();
        commands.remove("getMore", fetches);
        commands.add(REPLICATION, fetches);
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
