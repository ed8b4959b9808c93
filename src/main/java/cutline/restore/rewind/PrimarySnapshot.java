package cutline.restore.rewind;

import com.google.common.base.Suppliers;
import com.mongodb.MongoException;
import cutline.archive.ArchiveView;
import cutline.archive.DirtySpan;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LogPosition;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.diff.ClusterAtHorizon;
import cutline.diff.CollectionPair;
import cutline.diff.StandIn;
import cutline.mongo.NoOp;
import cutline.mongo.Server;
import cutline.mongo.SnapshotHistory;
import cutline.mongo.Uptime;
import cutline.owner.Lineage;
import cutline.past.ClusterAt;
import cutline.restore.route.RestoreContext;
import cutline.run.Key;
import cutline.selfcheck.MemberSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.bson.BsonValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's primary at the time restored, for one survey. It stands in for the store only while the two are proved to
 * have one history. It is the primary that is read, as a secondary can apply an ambiguous update otherwise, and as the rewrite
 * needs the same pages next.
 */
public final class PrimarySnapshot implements StandIn {
    private static final Logger LOG = LoggerFactory.getLogger(PrimarySnapshot.class);
    private static final Duration PROBE = Duration.ofSeconds(5);
    private static final Duration USUAL_WINDOW = Duration.ofMinutes(5);
    private static final int MOST_FAILURES_IN_A_ROW = 3;

    private final RestoreContext job;
    private final ClusterAtHorizon present;
    private final ClusterTime time;
    private final Supplier<Optional<String>> obstacle = Suppliers.memoize(this::findObstacle);
    private final AtomicInteger failuresInARow = new AtomicInteger();
    private final LongAdder documents = new LongAdder();

    PrimarySnapshot(RestoreContext job, ClusterAtHorizon present) {
        this.job = job;
        this.present = present;
        this.time = job.desired().past().time();
    }

    /** Why it cannot be used at all. */
    Optional<String> obstacle() {
        return obstacle.get();
    }

    boolean suits(CollectionPair pair) {
        return suits(pair, job.desired().past());
    }

    /** Under a collation an id finds other documents, and for several ids a clustered collection is scanned. */
    public static boolean suits(CollectionPair collection, ClusterAt past) {
        return !collection.hasCollation()
                && !collection.isClustered()
                && !collection.isRenamed()
                && past.erasedFrom(collection.then()).isEmpty();
    }

    long documentsRead() {
        return documents.sum();
    }

    @Override
    public Optional<Map<Key, byte[]>> read(CollectionPair collection, List<byte[]> ids) {
        if (!suits(collection) || obstacle().isPresent() || failuresInARow.get() >= MOST_FAILURES_IN_A_ROW) {
            return Optional.empty();
        }
        try {
            Optional<Map<Key, byte[]>> found = new MemberSnapshot(primary(), time)
                    .documents(collection.now().db(), collection.uuid(), ids);
            // Afterwards, so that it covers the read.
            if (hasLedSince(primary(), time)) {
                failuresInARow.set(0);
                found.ifPresent(all -> documents.add(all.size()));
                return found;
            }
        } catch (MongoException e) {
            LOG.info("a read of the primary's snapshot failed with code {}; asking the store", e.getCode());
        }
        failuresInARow.incrementAndGet();
        return Optional.empty();
    }

    /** For a forecast. A command may have no way to the shards, or no login there, and then goes by the server's default. */
    public static boolean isLikelyOn(Supplier<Server> primary, GroupView group, ClusterTime time, Clock clock) {
        ClusterTime image = startOfImage(group, time);
        return CompletableFuture.supplyAsync(
                        () -> hasLedSince(primary.get(), time)
                                && SnapshotHistory.reaches(primary.get(), time)
                                && Uptime.reaches(primary.get(), image, time),
                        Thread::startVirtualThread)
                .orTimeout(PROBE.toSeconds(), TimeUnit.SECONDS)
                .exceptionally(_ -> time.instant().plus(USUAL_WINDOW).isAfter(clock.now()))
                .join();
    }

    public static Optional<String> obstacleInStore(
            ArchiveView view, Group group, ClusterTime time, List<DirtySpan> otherRestores) {
        if (otherRestores.stream().anyMatch(span -> span.until().isAfter(time))) {
            return Optional.of("another restore has run since");
        }
        if (view.group(group.id()).orElseThrow().seams().stream()
                .anyMatch(seam -> seam.time().isAfter(time))) {
            return Optional.of("it has been copied anew since");
        }
        return view.withdrawn().stream().anyMatch(times -> !times.through().isBefore(time))
                ? Optional.of("times since are withdrawn")
                : Optional.empty();
    }

    private Optional<String> findObstacle() {
        List<DirtySpan> others = job.source().ledger().dirty().stream()
                .filter(span -> !span.operation().equals(job.operation()) && !span.isMarkOf(job.operation()))
                .toList();
        return obstacleInStore(present.view(), job.context().group(), time, others)
                .or(this::examinePrimary);
    }

    private Optional<String> examinePrimary() {
        GroupView group = present.view().group(job.context().group().id()).orElseThrow();
        try {
            return obstacleOnPrimary(group);
        } catch (MongoException e) {
            LOG.debug("the primary could not be examined", e);
            return Optional.of("its primary did not answer");
        }
    }

    private Optional<String> obstacleOnPrimary(GroupView group) {
        if (!hasLedSince(primary(), time)) {
            return Optional.of("it has had an election since");
        }
        if (!SnapshotHistory.reaches(primary(), time)) {
            return Optional.of("its primary's snapshots do not reach that far back");
        }
        // What is written to a member that runs standalone is in no oplog, and shows at every time.
        if (!Uptime.reaches(primary(), startOfImage(group, time), NoOp.write(primary()))) {
            return Optional.of("its primary may have restarted since the image was copied");
        }
        // Two oplogs that share an entry share all before it.
        LogPosition lastStored = group.log().position();
        return lastStored != null && Lineage.of(primary(), lastStored) == Lineage.HOLDS
                ? Optional.empty()
                : Optional.of("its primary's oplog lacks the end of the stored log");
    }

    /** Of the copy from the database that {@code time} is read from. Without one, a time that no uptime reaches. */
    private static ClusterTime startOfImage(GroupView group, ClusterTime time) {
        return group.coverage().baseFor(time).map(group::lineOf).orElse(ClusterTime.MIN);
    }

    /** Then it has not restarted either. */
    private static boolean hasLedSince(Server primary, ClusterTime time) {
        return primary.run(Server.ADMIN, Server.command("replSetGetStatus"), PROBE).getArray("members").stream()
                .map(BsonValue::asDocument)
                .filter(member -> member.containsKey("self") && member.isTimestamp("electionTime"))
                .anyMatch(self ->
                        ClusterTime.of(self.getTimestamp("electionTime")).isBefore(time));
    }

    private Server primary() {
        return job.context().place().primary();
    }
}
