package cutline.restore.audit;

import com.google.common.hash.Hashing;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Lossless;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.OplogSince;
import cutline.mongo.Server;
import cutline.restore.fence.Hosts;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the clients that the write block does not stop. The oplog names the user of a retryable write by a digest. */
public record PrivilegedClients(Hosts hosts) {
    private static final Logger LOG = LoggerFactory.getLogger(PrivilegedClients.class);
    private static final Set<String> BUILT_IN_ROLES = Set.of("root@admin", "restore@admin", "__system@admin");
    private static final List<String> ACTIONS = List.of("bypassWriteBlockingMode", "anyAction");
    private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);
    private static final Duration ROUTER_REPORTS_WITHIN = Duration.ofMinutes(2);
    private static final long NAMED_FOR_SECONDS = 30;

    /** One line for each user, address and application, without the ports, which differ for each connection. */
    private static final BsonDocument CONNECTIONS = BsonDocument.parse("""
            {aggregate: 1, cursor: {batchSize: 10000}, pipeline: [
                {$currentOp: {allUsers: true, idleConnections: true, localOps: true}},
                {$match: {client: {$type: 'string'}, appName: {$ne: 'cutline'}, runBy: {$exists: false}}},
                {$unwind: '$effectiveUsers'},
                {$set: {address: {$regexFind: {input: '$client', regex: '^.*(?=:)'}}}},
                {$group: {_id: {
                    user: {$concat: ['$effectiveUsers.user', '@', '$effectiveUsers.db']},
                    host: {$ifNull: ['$address.match', '$client']},
                    application: {$ifNull: ['$appName', '']}}}},
                {$replaceWith: '$_id'}]}""");

    /** Whether one of them has written since {@code time}, as far as the oplogs tell. */
    public boolean haveWrittenSince(ClusterTime time) {
        return !writersSince(users(), time).isEmpty();
    }

    /** Those that have written lately, or else all that are connected. */
    public List<String> describe(ClusterTime now) {
        Set<String> users = users();
        Set<String> writers = writersSince(users, ClusterTime.of(now.seconds() - NAMED_FOR_SECONDS, 0));
        Set<String> suspects = writers.isEmpty() ? users : writers;
        Set<String> lines = new TreeSet<>();
        Set<String> gone = new HashSet<>(writers);
        List<Endpoint> servers = users.isEmpty()
                ? List.of()
                : Stream.concat(routers(now).stream(), hosts.dataGroups().stream())
                        .toList();
        Parallel.flatMap(Hosts.GROUPS_AT_ONCE, servers, PrivilegedClients::connections)
                .filter(connection -> suspects.contains(Fields.text(connection, "user")))
                .forEach(connection -> {
                    String application = Fields.text(connection, "application");
                    gone.remove(Fields.text(connection, "user"));
                    lines.add(Fields.text(connection, "user") + " from " + Fields.text(connection, "host")
                            + (application.isEmpty() ? "" : " (" + application + ")"));
                });
        lines.addAll(gone);
        return List.copyOf(lines);
    }

    /** Each as {@code USER@DB}. */
    private Set<String> users() {
        Set<String> roles = new HashSet<>(BUILT_IN_ROLES);
        roles.addAll(accounts("system.roles", "role", Fields.of("privileges.actions", Fields.of("$in", ACTIONS))));
        int known = 0;
        while (known < roles.size()) {
            known = roles.size();
            roles.addAll(accounts("system.roles", "role", holdingOneOf(roles)));
        }
        return Set.copyOf(accounts("system.users", "user", holdingOneOf(roles)));
    }

    private List<String> accounts(String table, String nameField, BsonDocument filter) {
        BsonDocument find = Fields.of("find", table, "filter", filter, "projection", Fields.of(nameField, 1, "db", 1));
        return hosts.leading().all(Server.ADMIN, find).stream()
                .map(account -> Fields.text(account, nameField) + "@" + Fields.text(account, "db"))
                .toList();
    }

    private static BsonDocument holdingOneOf(Collection<String> roles) {
        List<BsonDocument> each = roles.stream()
                .map(role -> {
                    int at = role.lastIndexOf('@');
                    BsonDocument held = Fields.of("role", role.substring(0, at), "db", role.substring(at + 1));
                    return Fields.of("roles", Fields.of("$elemMatch", held));
                })
                .toList();
        return Fields.of("$or", each);
    }

    private Set<String> writersSince(Set<String> users, ClusterTime time) {
        if (users.isEmpty()) {
            return Set.of();
        }
        Map<BsonBinary, String> byDigest = new HashMap<>();
        users.forEach(user -> byDigest.put(
                new BsonBinary(Hashing.sha256().hashBytes(Lossless.bytes(user)).asBytes()), user));
        BsonDocument match = OplogWrites.ofApplications();
        match.putAll(Fields.of("lsid.uid", Fields.of("$in", byDigest.keySet())));
        List<BsonDocument> byUser = List.of(Fields.of("$group", Fields.of("_id", "$lsid.uid")));
        Set<String> writers = new HashSet<>();
        Parallel.flatMap(
                        Hosts.GROUPS_AT_ONCE,
                        hosts.dataGroups(),
                        group -> new OplogSince(hosts, group, time)
                                .aggregate(ClusterTime.MAX, match, byUser)
                                .entries())
                .forEach(found -> Optional.ofNullable(byDigest.get(found.getBinary("_id")))
                        .ifPresent(writers::add));
        return writers;
    }

    private List<Endpoint> routers(ClusterTime now) {
        Instant lately = now.instant().minus(ROUTER_REPORTS_WITHIN);
        return hosts.config("mongos", new BsonDocument()).stream()
                .filter(router -> router.getDateTime("ping").getValue() > lately.toEpochMilli())
                .map(router -> hosts.direct(Fields.text(router, "_id")))
                .toList();
    }

    private static List<BsonDocument> connections(Endpoint endpoint) {
        try {
            return endpoint.server().firstBatch(Server.ADMIN, CONNECTIONS, ANSWER_LIMIT);
        } catch (MongoException e) {
            LOG.debug("could not list a server's clients", e);
            return List.of();
        }
    }
}
