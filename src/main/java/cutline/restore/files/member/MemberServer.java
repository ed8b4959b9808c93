package cutline.restore.files.member;

import cutline.base.ClusterTime;
import cutline.mongo.OplogSize;
import cutline.restore.files.ArmNotice;
import cutline.restore.files.FileSwapPlan.Destination;
import cutline.wiredtiger.swap.StoredCollection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** The {@code mongod} that an agent stands beside. Every call ends within a bounded time. */
public interface MemberServer {
    /**
     * @param serving it is a primary or a secondary
     * @param syncing it is in an initial sync
     * @param committed the newest write that it has applied and knows a majority to hold
     */
    record Condition(boolean serving, boolean syncing, ClusterTime applied, ClusterTime committed) {
        boolean servesAt(ClusterTime time) {
            return serving && !time.isAfter(applied);
        }

        boolean hasCommitted(ClusterTime time) {
            return serving && !time.isAfter(committed);
        }
    }

    record CollectionStats(long documents, long bytes, StoredCollection stored) {}

    enum TripwireDocument {
        ABSENT,
        WITH_BALLAST,
        WITHOUT_BALLAST
    }

    /** Why the agent must leave this member and its folder alone. */
    Optional<String> obstacle();

    /** See {@link cutline.restore.files.RestartLosses#of}. */
    Optional<String> lossByRestart();

    /** Whether it has the working collection of a {@code $out}; see {@link cutline.restore.files.RunningOutputs}. */
    boolean isTakingOutput();

    /** Empty if it does not answer. */
    Optional<Condition> condition();

    TripwireDocument tripwire(String operation);

    /** Empty unless it has a collection of that name and UUID. */
    Optional<CollectionStats> collectionStats(Destination collection);

    /** In their order. */
    default List<Optional<CollectionStats>> collectionStats(List<Destination> collections) {
        return collections.stream().map(this::collectionStats).toList();
    }

    /**
     * Asks it to shut down, and returns at once. The result is its reason for refusing. With none, it may stop now, later
     * or never. Cancelling withdraws a request that has not been sent.
     *
     * @param handOver whether a primary first waits for a successor
     * @param lastObjection asked just before the request is sent, as a hand-over or a pause of the agent can outdate the decision
     */
    Future<Optional<String>> shutDown(boolean handOver, Supplier<Optional<String>> lastObjection);

    /** Has it started, unless a supervisor does that. Returns at once. */
    void start();

    /** By the configuration on its group's primary, since the member itself may be down. */
    boolean isDelayed();

    /** Keeps a secondary from standing for election for a while, or until it is restarted. */
    void freeze();

    /** Whether it is in maintenance mode, which outlasts the agent that set it. */
    boolean isInMaintenance();

    /** In maintenance mode a secondary shows as recovering and serves no reads, until it is restarted. It still replicates and votes. */
    void setMaintenance(boolean on);

    /** Sets that mode as soon as the server is there, and returns at once. It ends when the server has answered, if only to refuse. */
    Future<?> requestMaintenance();

    /** That of its group's primary. */
    OplogSize oplog();

    /** Whether its group's oplog has that restore's arm, committed. A restore can end between its notice and its arm. */
    boolean groupHasArm(ArmNotice notice);

    /** Whether enough others serve, as its group's primary sees them, to commit writes while this member is down. */
    boolean canBeSpared();

    /** Whether its group's primary got a new write acknowledged by a majority. */
    boolean commitWrite();
}
