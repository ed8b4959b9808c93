package cutline.restore.files;

import com.google.common.collect.Maps;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.restore.fence.RunningWrite;
import cutline.restore.fence.RunningWrites;
import cutline.restore.preflight.EarlierWrites;
import cutline.restore.route.RestoreContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a group's restarts clear of the {@code $out}s that write to it. A new primary drops their working collections. MongoDB 7.0
 * then makes each again, and puts the rest of the output in the target's place as if it were all.
 */
public final class RunningOutputs {
    private static final Logger LOG = LoggerFactory.getLogger(RunningOutputs.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    /** The group waits for about as long as a load would take it, so that it never pays more than twice the better choice. */
    private static final long LOADED_BYTES_A_SECOND = 40_000_000;

    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(30);
    private static final BsonDocument WORKING = BsonDocument.parse("""
            {aggregate: 1, cursor: {}, pipeline: [{$listCatalog: {}}, {$match: {name: /tmp[.]agg_out[.]/, type: 'collection'}},
              {$project: {db: 1, name: 1, uuid: '$md.options.uuid'}}]}""");

    private final RestoreContext job;
    private final Endpoint group;
    private final Clock clock;
    private final LongSupplier builtBytes;
    private final EarlierWrites earlier;
    private @Nullable Duration lookedAt;
    private boolean inTheWay;
    private Duration waited = Duration.ZERO;
    private Set<Name> unclaimed = Set.of();

    RunningOutputs(RestoreContext job, Endpoint group, LongSupplier builtBytes) {
        this.job = job;
        this.group = group;
        this.clock = job.context().clock();
        this.builtBytes = builtBytes;
        this.earlier = new EarlierWrites(job);
    }

    /** The working collections in {@code member}'s own catalog. */
    public static Map<Name, UUID> on(Server member) {
        Map<Name, UUID> working = new HashMap<>();
        try (RawCursor listed = member.open(Server.ADMIN, WORKING)) {
            listed.forEach(raw -> {
                BsonDocument entry = new RawBsonDocument(raw);
                working.put(
                        new Name(Fields.text(entry, "db"), Fields.text(entry, "name")),
                        entry.getBinary("uuid").asUuid());
            });
        }
        return Maps.filterKeys(working, name -> Namespaces.isOutput(name.collection()));
    }

    /**
     * Whether restarts must wait. It ends each one whose output the restore would discard, and throws {@link FilesNotTaken} once
     * the others have held the group up for too long.
     */
    boolean areInTheWay() {
        if (lookedAt == null || clock.since(lookedAt).compareTo(LOOK_EVERY) >= 0) {
            Map<Name, UUID> working = job.heldLease().waiting(this::working);
            if (inTheWay && lookedAt != null) {
                waited = waited.plus(clock.since(lookedAt));
            }
            lookedAt = clock.uptime();
            inTheWay = !working.isEmpty();
            if (inTheWay) {
                makeWay(working);
            }
        }
        return inTheWay;
    }

    /** It looks afresh. */
    void awaitNone() {
        lookedAt = null;
        while (areInTheWay()) {
            job.heldLease().pause(LOOK_EVERY);
        }
    }

    private Map<Name, UUID> working() {
        try {
            return on(group.server());
        } catch (MongoException e) {
            LOG.debug("the primary did not list its working collections; each member looks before it stops", e);
            return Map.of();
        }
    }

    /** The commands are listed after the collections, so a collection that none may be filling has been left behind. */
    private void makeWay(Map<Name, UUID> working) {
        List<RunningWrite> outputs =
                job.heldLease().outlastingElection(new RunningWrites(job.hosts())::onMembers).stream()
                        .filter(write -> write.kind() == RunningWrite.Kind.REPLACES)
                        .filter(write -> working.keySet().stream().anyMatch(name -> mayFill(write, name)))
                        .toList();
        earlier.end(outputs.stream().filter(earlier::isDoomed).toList(), job.heldLease()::renew);
        Map<Name, UUID> left =
                Maps.filterKeys(working, name -> outputs.stream().noneMatch(write -> mayFill(write, name)));
        // Only at the second sight, as a command is not listed as itself while it copies its target's indexes.
        Maps.filterKeys(left, unclaimed::contains).forEach(job.target()::drop);
        unclaimed = Set.copyOf(left.keySet());
        if (waited.compareTo(LEAST_PATIENCE.plusSeconds(builtBytes.getAsLong() / LOADED_BYTES_A_SECOND)) > 0) {
            List<String> running = outputs.isEmpty()
                    ? List.of("a $out")
                    : outputs.stream().map(RunningWrite::describe).toList();
            throw new FilesNotTaken("a restart would cut short " + Units.some(running));
        }
    }

    private static boolean mayFill(RunningWrite write, Name working) {
        return write.target().db().equals(working.db());
    }
}
