package cutline.restore.files;

import com.mongodb.MongoException;
import com.mongodb.MongoExecutionTimeoutException;
import cutline.base.Clock;
import cutline.base.DeadMansSwitch;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.control.Leases;
import cutline.fold.CatalogEntry;
import cutline.job.HeldLease;
import cutline.mongo.Endpoint;
import cutline.mongo.PinnedConnection;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.CommandFence;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.GlobalLock;
import cutline.restore.fence.Hosts;
import cutline.restore.files.FileSwapPlan.Destination;
import cutline.restore.protocol.TaskRun;
import cutline.restore.schema.LiveCatalog;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Makes staging collections empty on every member of one group, whatever files each has taken. A collection keeps its UUID,
 * which its copies on the other shards share. To the log it is as if the collection had left the shard and come back.
 *
 * <p>The UUID outlives the switch, so it does not keep a late command from the live collection. A drop goes behind the {@link
 * CommandFence}. The server lets only a superuser send a create that way, and a late one would give the live collection its
 * staging name again. So each create is noted in the lease and sent once, on a {@link PinnedConnection}, and the group goes on
 * only once it cannot still arrive. Nobody else can close that connection, so a holder that freezes meanwhile is killed.
 */
final class StagingReset {
    static final String TASK = "empty staging";

    /** By then a server's keepalive has closed the connections of a host that is gone. */
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(10);

    /** @param options as {@code listCollections} showed them */
    public record Definition(BsonDocument options) {}

    /**
     * @param collection the one whose create may be on its way
     * @param connection the only one that can carry it to {@code member}. Both are null in a note of release 0.3.0
     */
    public record Unanswered(
            @Nullable UUID collection,
            @Nullable String member,
            @Nullable String connection) {
        static final Unanswered NONE = new Unanswered(null, null, null);
    }

    private final FilesRows rows;
    private final Hosts hosts;
    private final Clock clock;
    private final Endpoint group;
    private final TaskRun taskRun;

    StagingReset(FilesRows rows, Hosts hosts, Endpoint group, HeldLease heldLease, Clock clock) {
        this.rows = rows;
        this.hosts = hosts;
        this.clock = clock;
        this.group = group;
        this.taskRun = new TaskRun(heldLease, TASK);
    }

    void empty(List<Destination> collections) {
        CommandFence.revoke(group);
        collections.forEach(this::requireNoCreateOnItsWay);
        collections.forEach(this::empty);
        CommandFence.revoke(group);
        if (!collections.stream().allMatch(this::exists)) {
            throw new MongoException("an election or a repeated drop has undone the creation of a staging collection");
        }
    }

    private void empty(Destination collection) {
        Name name = collection.name();
        BsonDocument create = FencedEdit.command("create", name, collection.uuid(), options(collection));
        hosts.fence().command(group, List.of(FencedEdit.command("drop", name, collection.uuid(), new BsonDocument())));
        // The server passes over some errors in fenced commands.
        if (exists(collection)) {
            throw new MongoException("the server did not drop " + name);
        }
        GlobalLock.apply(
                group,
                Fields.of("applyOps", List.of(create), "comment", name.toString()),
                GlobalLock.USUAL_PATIENCE,
                command -> sendOnce(collection, command));
    }

    private void sendOnce(Destination collection, BsonDocument create) {
        requireNoCreateOnItsWay(collection);
        if (exists(collection)) {
            return;
        }
        String member = Fields.text(group.run(Server.ADMIN, Server.command("hello")), "me");
        try (DeadMansSwitch _ = new DeadMansSwitch(Leases.TERM);
                PinnedConnection connection = hosts.pin(member)) {
            taskRun.save(new Unanswered(collection.uuid(), member, connection.name()));
            try {
                new Endpoint(connection.server(), taskRun.heldLease()::progressed).send(Server.ADMIN, create);
            } catch (MongoException e) {
                // The driver's own errors have negative codes.
                if (e.getCode() > 0 || e.getCause() instanceof MongoExecutionTimeoutException) {
                    taskRun.save(Unanswered.NONE);
                }
                throw e;
            }
        }
        taskRun.save(Unanswered.NONE);
    }

    /** Only one is ever on its way, and it was sent while the collection was gone. So if that is back, it has arrived. */
    private void requireNoCreateOnItsWay(Destination collection) {
        Unanswered create = taskRun.saved(Unanswered.class).orElse(Unanswered.NONE);
        if (!collection.uuid().equals(create.collection())) {
            return;
        }
        Duration start = clock.uptime();
        while (!exists(collection) && canArrive(create)) {
            if (clock.since(start).compareTo(LONGEST_WAIT) > 0) {
                throw new Failure("a command to create " + collection.name()
                        + " was never answered, and would do harm if it arrived after the switch");
            }
            taskRun.heldLease()
                    .note("waiting for an agent or a member that stalled while it created " + collection.name()
                            + "; restart it");
            taskRun.heldLease().pause(Duration.ofSeconds(1));
        }
        taskRun.save(Unanswered.NONE);
    }

    /** A member that is out of reach may only be frozen or cut off, and come back with its connections. */
    private boolean canArrive(Unanswered create) {
        try {
            return create.member() == null
                    || create.connection() == null
                    || !PinnedConnection.holders(hosts.direct(create.member()), create.connection())
                            .isEmpty();
        } catch (MongoException _) {
            return true;
        }
    }

    /** They are saved before the drop, for a successor. */
    private BsonDocument options(Destination collection) {
        Definition definition = rows.definition(collection.uuid())
                .fix(() -> new Definition(LiveCatalog.options(group, collection.name(), collection.uuid())
                        .orElseThrow(() -> new Failure("something else dropped or renamed " + collection.name()))));
        BsonDocument options = new BsonDocument();
        options.putAll(definition.options());
        collection.indexes().stream()
                .filter(index -> CatalogEntry.indexName(index).equals(CatalogEntry.ID_INDEX))
                .filter(index -> !index.containsKey("clustered"))
                .forEach(index -> options.put("idIndex", index));
        return options;
    }

    private boolean exists(Destination collection) {
        return LiveCatalog.holds(group, collection.name(), collection.uuid());
    }
}
