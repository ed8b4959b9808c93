package cutline.restore.fence;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.bson.Fields;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one silent config member from holding a restore up. Servers read their routing tables from the nearest config
 * member, with no time limit or one of 15 minutes, and every rename waits for that. Each holder ends such reads for its own
 * group and its router, which then read again. See journal/under-the-block.md.
 */
public final class ConfigReadWatch {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigReadWatch.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
    private static final Duration PROBE = Duration.ofSeconds(2);

    /** By then every server has noticed that a member gives no answer, and sends it nothing more. */
    private static final Duration NOTICED_AFTER = Duration.ofSeconds(25);

    private static final BsonDocument LOOKUPS = BsonDocument.parse(
            "{opid: {$exists: true}, desc: {$regex: '^(ConfigServerCatalogCacheLoader::|ShardRegistry-)'}}");
    private static final BsonDocument AWAITING_A_TIME = BsonDocument.parse("""
            {opid: {$exists: true}, ns: {$regex: '^config[.]'}, secs_running: {$gte: 1}, op: {$in: ['query', 'command']}}""");

    private final AgentContext context;
    private final Hosts hosts;
    private final HeldLease heldLease;
    private final SilentConfigMembers members;
    private final Lookups ofPrimary = new Lookups();
    private final Lookups ofRouter = new Lookups();
    private final Set<String> underWay = ConcurrentHashMap.newKeySet();

    public ConfigReadWatch(AgentContext context, Hosts hosts, HeldLease heldLease) {
        this.context = context;
        this.hosts = hosts;
        this.heldLease = heldLease;
        this.members = new SilentConfigMembers(context.cluster());
    }

    public void until(CountDownLatch ended) {
        while (!Uninterruptibles.awaitUninterruptibly(ended, LOOK_EVERY)) {
            start("the config group", this::look);
        }
    }

    private void look() {
        Map<String, Duration> silent = members.find();
        if (silent.isEmpty()) {
            return;
        }
        boolean noticed = Collections.min(silent.values()).compareTo(NOTICED_AFTER) > 0;
        silent.keySet().forEach(host -> start(host, () -> takeOutOfService(host)));
        start("its primary", () -> ofPrimary.endSlow(context.place().primary(), noticed));
        start("its router", () -> ofRouter.endSlow(hosts.router().server(), noticed));
    }

    /** Each on a thread of its own, as any of these servers may give no answer. */
    private void start(String server, Runnable step) {
        if (underWay.add(server)) {
            Thread.startVirtualThread(() -> {
                try {
                    step.run();
                } catch (RuntimeException e) {
                    LOG.debug("could not look at {}", server, e);
                } finally {
                    underWay.remove(server);
                }
            });
        }
    }

    private void takeOutOfService(String host) {
        if (members.beginMaintenance(host)) {
            heldLease.post(
                    "config member " + host + " is cut off from its primary, and in maintenance until it is back");
        }
        Server member = context.cluster().connector().direct(host);
        operations(member, AWAITING_A_TIME).forEach(read -> end(member, read));
    }

    private static List<BsonValue> operations(Server server, BsonDocument match) {
        List<BsonDocument> pipeline = List.of(
                Fields.of("$currentOp", Fields.of("allUsers", true, "idleConnections", true, "localOps", true)),
                Fields.of("$match", match),
                Fields.of("$project", Fields.of("opid", 1)));
        return server
                .firstBatch(Server.ADMIN, Fields.of("aggregate", 1, "pipeline", pipeline, "cursor", Fields.of()), PROBE)
                .stream()
                .<BsonValue>map(operation -> operation.getNumber("opid"))
                .toList();
    }

    private static void end(Server server, BsonValue operation) {
        server.run(Server.ADMIN, Fields.of("killOp", 1, "op", operation), PROBE);
    }

    /** One server's reads of routing tables. They do not say which member they ask. */
    private final class Lookups {
        private final Map<BsonValue, Duration> firstSeen = new HashMap<>();
        private Duration patience = LOOK_EVERY.dividedBy(2);

        void endSlow(Server server, boolean noticed) {
            List<BsonValue> running = operations(server, LOOKUPS);
            firstSeen.keySet().retainAll(running);
            running.forEach(
                    lookup -> firstSeen.putIfAbsent(lookup, context.clock().uptime()));
            Duration limit = noticed ? patience.plus(PROBE) : patience;
            List<BsonValue> slow = firstSeen.entrySet().stream()
                    .filter(seen -> context.clock().since(seen.getValue()).compareTo(limit) > 0)
                    .map(Map.Entry::getKey)
                    .toList();
            slow.forEach(lookup -> end(server, lookup));
            if (noticed && !slow.isEmpty()) {
                // It may only have been a large table, and must get through in the end.
                patience = limit.multipliedBy(2);
            }
        }
    }
}
