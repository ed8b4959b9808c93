package cutline.mongo;

import com.mongodb.client.model.Filters;
import cutline.archive.Group;
import cutline.bson.Fields;
import cutline.control.Control;
import java.time.Duration;
import java.util.Optional;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * One {@code mongod}, reached directly.
 *
 * @param address how this process reaches it, which may be localhost
 * @param host its name in its group's configuration
 */
public record Member(Connector connector, String address, String host) {
    private static final Duration PROBE = Duration.ofSeconds(2);

    /** Where a member belongs. {@code seeds} reaches its own group's primary, and {@code configSeeds} the control tables. */
    public record Place(Group group, String seeds, String configSeeds, Cluster cluster) {
        public Server primary() {
            return cluster.connector().primary(seeds);
        }

        /** The control tables, over connections that only {@code purpose} uses. */
        public Control controlFor(String purpose) {
            Connector connector = cluster.connector();
            return new Cluster(connector, connector.primaryFor(purpose, configSeeds), cluster.isSharded()).control();
        }
    }

    public static Member at(Connector connector, String address) {
        return new Member(
                connector,
                address,
                new Member(connector, address, address).status().host());
    }

    public Server server() {
        return connector.direct(address);
    }

    /** The member of its group that the configuration calls {@code name}, which may be this one. */
    public Server peer(String name) {
        return name.equals(host) ? server() : connector.direct(name);
    }

    public MemberStatus status() {
        return MemberStatus.of(server(), PROBE);
    }

    /** Empty for a shard that has not been added to a cluster. */
    public Optional<Place> locate() {
        ReplicaSetConfig config = ReplicaSetConfig.read(server()::run);
        String id = config.id();
        String name = Fields.text(config.document(), "_id");
        String seeds = name + "/" + String.join(",", config.hosts(_ -> true));
        if (config.document().getBoolean("configsvr", BsonBoolean.FALSE).getValue()) {
            return Optional.of(place(new Group(id, name, Group.CONFIG_SHARD, Group.Role.CONFIG), seeds, seeds));
        }
        if (!wasStartedAsShard()) {
            return Optional.of(place(new Group(id, name, name, Group.Role.REPLICA_SET), seeds, seeds));
        }
        return server().find(Server.ADMIN, "system.version", Filters.eq("shardIdentity")).stream()
                .findAny()
                .map(identity -> place(
                        new Group(id, name, identity.getString("shardName").getValue(), Group.Role.SHARD),
                        seeds,
                        identity.getString("configsvrConnectionString").getValue()));
    }

    public Place place(Group group, String seeds, String configSeeds) {
        boolean sharded = group.role() != Group.Role.REPLICA_SET;
        return new Place(group, seeds, configSeeds, new Cluster(connector, connector.primary(configSeeds), sharded));
    }

    private boolean wasStartedAsShard() {
        return new BsonString("shardsvr")
                .equals(server().run(Server.ADMIN, Server.command("getCmdLineOpts"))
                        .getDocument("parsed")
                        .getDocument("sharding", new BsonDocument())
                        .get("clusterRole"));
    }
}
