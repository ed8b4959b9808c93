package cutline.restore.fence;

import com.google.common.collect.Sets;
import com.mongodb.MongoException;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists and ends other clients' {@link RunningWrite}s. An aggregation writes from whichever member it runs on. */
public final class RunningWrites {
    private static final Logger LOG = LoggerFactory.getLogger(RunningWrites.class);

    /** For a secondary or a router, which no restore depends on. Writes may be blocked meanwhile. */
    private static final Duration LIMIT = Duration.ofSeconds(4);

    private static final int MOST_LISTED = 100_000;

    private final Hosts hosts;

    /** Null until they are needed. A router that stays silent is taken out, so that it costs one wait. */
    private @Nullable Set<String> routers;

    public RunningWrites(Hosts hosts) {
        this.hosts = hosts;
    }

    /** Looks for the routers afresh. One that is gone costs seconds, so call it before writes are blocked. */
    public Set<String> findRouters() {
        routers = Sets.newConcurrentHashSet(hosts.answeringRouters());
        return routers;
    }

    /** On every group's primary, and on each other member that answers. */
    public List<RunningWrite> onMembers() {
        return Parallel.flatMap(Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), this::inGroup)
                .toList();
    }

    /** What a router lists of the primaries. They cannot be ended, and are none if the login may not see them. */
    public List<RunningWrite> throughRouter() {
        List<RunningWrite> found = new ArrayList<>();
        Rejected.unless(
                () -> found.addAll(read("", hosts.router().all(Server.ADMIN, listing(false)))),
                ErrorCodes.UNAUTHORIZED);
        return found;
    }

    /** The routers' own commands, each of which may have more batches to send. */
    public List<RunningWrite> onRouters() {
        List<String> asked = List.copyOf(routers == null ? findRouters() : routers);
        return Parallel.flatMap(Hosts.SIDE_BY_SIDE, asked, router -> ifAnswering(router, true))
                .toList();
    }

    /** Its client gets an error. It writes nothing after the statement or batch that it has already sent. */
    public void end(RunningWrite write) {
        hosts.direct(write.host()).server().run(Server.ADMIN, Fields.of("killOp", 1, "op", write.id()), LIMIT);
    }

    private List<RunningWrite> inGroup(Endpoint primary) {
        List<BsonDocument> members =
                primary.run(Server.ADMIN, Server.command("replSetGetStatus")).getArray("members").stream()
                        .map(BsonValue::asDocument)
                        .filter(member -> member.getNumber("health").intValue() == 1)
                        .filter(member -> !Fields.text(member, "stateStr").equals("ARBITER"))
                        .toList();
        return Parallel.flatMap(members.size(), members, member -> {
                    String host = Fields.text(member, "name");
                    return member.containsKey("self")
                            ? read(host, hosts.direct(host).all(Server.ADMIN, listing(false)))
                            : ifAnswering(host, false);
                })
                .toList();
    }

    private List<RunningWrite> ifAnswering(String host, boolean isRouter) {
        try {
            return read(host, hosts.direct(host).server().firstBatch(Server.ADMIN, listing(isRouter), LIMIT));
        } catch (MongoException e) {
            LOG.warn("could not ask {} for its running commands: {}", host, e.getMessage());
            if (routers != null) {
                routers.remove(host);
            }
            return List.of();
        }
    }

    private static List<RunningWrite> read(String host, List<BsonDocument> listed) {
        return listed.stream()
                .flatMap(operation -> RunningWrite.of(host, operation).stream())
                .toList();
    }

    private static BsonDocument listing(boolean routersOwn) {
        List<BsonValue> pipeline = new ArrayList<>();
        pipeline.add(Fields.of("$currentOp", Fields.of("allUsers", true, "localOps", routersOwn)));
        pipeline.addAll(RunningWrite.STAGES);
        return Fields.of("aggregate", 1, "pipeline", pipeline, "cursor", Fields.of("batchSize", MOST_LISTED));
    }
}
