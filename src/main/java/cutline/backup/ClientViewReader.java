package cutline.backup;

import com.google.common.collect.Iterables;
import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.backup.ClientView.Misroute;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.job.AgentContext;
import cutline.job.Faults;
import cutline.mongo.Cluster;
import cutline.mongo.Connector;
import cutline.mongo.RawCursor;
import cutline.mongo.Seeds;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.oplog.Namespaces;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the routers for a {@link ClientView}. A backup needs none of them, so the shards' primaries stand in if none answers. */
final class ClientViewReader {
    private static final Logger LOG = LoggerFactory.getLogger(ClientViewReader.class);
    private static final Duration PROBE = Duration.ofSeconds(2);
    private static final int ASKED_AT_ONCE = 64;

    private static final String LISTING = """
            {aggregate: 1, cursor: {batchSize: 100000}, maxTimeMS: 10000, pipeline: [{$listCatalog: {}},
              {$match: {'md.options.uuid': {$exists: true}, 'md.options.temp': {$ne: true}}},
              {$project: {shard: 1, db: 1, name: 1, uuid: '$md.options.uuid'}}]}""";

    private final AgentContext context;
    private final Connector connector;
    private final Map<String, Server> routers;

    /** For the leading group's agent. It asks up to {@code mostRouters}. */
    ClientViewReader(AgentContext context, Connector connector, int mostRouters) {
        this.context = context;
        this.connector = connector;
        this.routers =
                context.cluster().isSharded() ? context.cluster().answeringRouters(connector, mostRouters) : Map.of();
    }

    Map<String, Map<UUID, String>> collectionsAt(ClusterTime time) {
        return routers.values().stream()
                .findFirst()
                .flatMap(router -> tryTo(() -> list(Group.CONFIG_SHARD, router, time)))
                .orElseGet(() -> {
                    Map<String, Map<UUID, String>> all = new HashMap<>();
                    askEach(primaries(), (shard, primary) -> list(shard, primary, time))
                            .forEach(all::putAll);
                    return all;
                });
    }

    List<Misroute> misroutes() {
        if (!context.cluster().isSharded()) {
            return List.of();
        }
        List<Shard> shards = context.cluster().shards();
        return askEach(routers.isEmpty() ? primaries() : routers, (name, sender) -> misroutesOf(name, sender, shards))
                .flatMap(List::stream)
                .toList();
    }

    /** {@code home} is the shard of a collection for which the server names none. */
    private Map<String, Map<UUID, String>> list(String home, Server server, ClusterTime time) {
        Map<String, Map<UUID, String>> byShard = new HashMap<>();
        BsonDocument listing = BsonDocument.parse(LISTING).append("readConcern", Server.snapshotAt(time));
        try (RawCursor cursor = server.open(Server.ADMIN, listing)) {
            cursor.forEach(bytes -> {
                BsonDocument listed = RawDocument.of(bytes).decode();
                String db = Fields.text(listed, "db");
                String name = Fields.text(listed, "name");
                if (Namespaces.isUserCollection(db, name)) {
                    String shard = listed.isString("shard") ? Fields.text(listed, "shard") : home;
                    byShard.computeIfAbsent(shard, _ -> new HashMap<>())
                            .put(listed.getBinary("uuid").asUuid(), (db + "." + name).intern());
                }
            });
        }
        return byShard;
    }

    private List<Misroute> misroutesOf(String name, Server sender, List<Shard> shards) {
        BsonDocument map =
                sender.run(Server.ADMIN, Server.command("getShardMap"), PROBE).getDocument("map");
        List<Misroute> found = new ArrayList<>();
        for (Shard shard : Iterables.filter(shards, each -> map.isString(each.name()))) {
            List<String> used = Seeds.parse(Fields.text(map, shard.name())).members();
            if (areApart(used, shard)) {
                found.add(new Misroute(
                        name, shard.name(), used, used.stream().anyMatch(host -> isNamesake(host, shard))));
            }
        }
        return found;
    }

    /** A member that has only been replaced names no replica set, or names the shard's hosts as its peers. */
    private boolean isNamesake(String host, Shard shard) {
        return tryTo(() -> connector.direct(host).run(Server.ADMIN, Server.command("hello"), PROBE))
                .filter(hello -> new BsonString(shard.setName()).equals(hello.get("setName")))
                .filter(hello -> areApart(Seeds.in(hello).members(), shard))
                .isPresent();
    }

    private static boolean areApart(List<String> hosts, Shard shard) {
        List<String> own = Seeds.parse(shard.seeds()).members();
        return hosts.stream().noneMatch(host -> own.stream().anyMatch(host::equalsIgnoreCase));
    }

    private Map<String, Server> primaries() {
        Cluster cluster = context.cluster();
        return cluster.isSharded()
                ? cluster.shards().stream().collect(Collectors.toMap(Shard::name, cluster::primaryOf))
                : Map.of(context.group().shard(), context.place().primary());
    }

    private static <T> Stream<T> askEach(Map<String, Server> servers, BiFunction<String, Server, T> question) {
        return Parallel.map(
                        ASKED_AT_ONCE,
                        servers.entrySet(),
                        each -> tryTo(() -> question.apply(each.getKey(), each.getValue())))
                .stream()
                .flatMap(Optional::stream);
    }

    private static <T> Optional<T> tryTo(Supplier<T> ask) {
        try {
            return Optional.of(ask.get());
        } catch (MongoException unanswered) {
            LOG.info("a server could not say what clients see: {}", Faults.describe(unanswered));
            return Optional.empty();
        }
    }
}
