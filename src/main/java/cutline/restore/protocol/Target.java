package cutline.restore.protocol;

import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.DocumentValues;
import cutline.past.Name;
import cutline.restore.plan.Scope;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the leader's steps need of the cluster. A call that throws may or may not take effect, then or later. */
public interface Target {
    /**
     * A request for the write block that has reached the leading group.
     *
     * @param lastChange the block's latest change since then, in that group's time; the earliest time if there was none
     */
    record Delivery(boolean ended, ClusterTime lastChange) {}

    /** How many renames or drops to send side by side. With 1 the steps start no thread. */
    int parallelism();

    boolean writesBlocked();

    /** The server has no fence for this. Only {@link WriteBlock} may call it. */
    void blockWrites(boolean blocked, UUID request);

    Optional<Delivery> delivery(UUID request);

    /** A time after every change in the leading group. */
    ClusterTime leadingTime();

    /** Once it has returned, no fenced command that was sent before the call can take effect. */
    void revokeCommands();

    /** Lets documents expire again, where that waited for a restore's success. What it cannot do now, agents do later. */
    void resumeExpiry();

    /** Has the servers begin to build the indexes that were deferred. The agents keep trying if this fails. */
    void beginDeferredIndexes(Clock clock);

    /** A time after every write that any group has acknowledged. */
    ClusterTime now();

    /** Those of {@code shards} that have left the cluster. Such a shard holds no user data. */
    Set<String> removedOf(List<String> shards);

    /** One value for each group, which changes with every election there. */
    List<String> terms();

    /** Returns once a majority of each group holds all that its primary held at the call. */
    void awaitMajority();

    /** The collections, staging ones included, of the user databases that pass {@code databases}. */
    Map<Name, UUID> collections(Predicate<String> databases);

    /** Those of them with Queryable Encryption. */
    List<Name> encrypted(Predicate<String> databases);

    /** One of the collections, views and tables of scripts that {@code scope} has now, if it has any. */
    Optional<Name> anyIn(Scope scope);

    /** Does nothing unless {@code from} is {@code incoming} and {@code to} is {@code outgoing}, or free if that is null. */
    void rename(Name from, UUID incoming, Name to, @Nullable UUID outgoing);

    /** Carries out those of {@code renames} that can share their steps, as {@link #rename} would, and returns the others. */
    default List<Swap> renameTogether(List<Swap> renames) {
        return renames;
    }

    /**
     * Finishes what {@link #renameTogether} has left half done, for the names that pass {@code staging}. Call it before dropping
     * those. Returns the ones that it could not finish, which must be kept.
     */
    default Set<Name> finishRenames(Predicate<Name> staging) {
        return Set.of();
    }

    /** Drops what {@link #renameTogether} has left on single shards, and no rename needs any more. It lists before it asks. */
    default void dropUnlistedStaging(Predicate<Name> unwanted) {}

    /** Does nothing unless {@code name} is {@code uuid}. */
    void drop(Name name, UUID uuid);

    /** For each of {@code collections} that a {@code movePrimary} has copied after {@code time}, the UUID of its copy. */
    Map<UUID, UUID> movedSince(ClusterTime time, Set<UUID> collections);

    /** Describes a write to a document or an index of one of {@code collections} after {@code time}, if there was one. */
    Optional<String> writeSince(ClusterTime time, Set<UUID> collections);

    /** Like {@link #writeSince}, for indexes alone. */
    Optional<String> indexChangeSince(ClusterTime time, Set<UUID> collections);

    /** Describes a write after {@code time} to any document of an application, if the primaries' oplogs show one. */
    Optional<String> clientWriteSince(ClusterTime time);

    /** The same for {@code collections} alone, and what a {@code movePrimary} has copied them from. Its own writes do not count, nor a rewind's. */
    Optional<String> clientWriteSince(ClusterTime time, Set<UUID> collections);

    /** Whether there was such a write, other than a delete that may be expiry's. */
    boolean isInUseSince(ClusterTime time, Set<UUID> collections);

    /** True only if the oplogs show that nothing of {@code scope}, which has the {@code live} collections, has changed after {@code time}. */
    default boolean isUnchangedSince(ClusterTime time, Scope scope, Set<UUID> live) {
        return false;
    }

    /** Whether an open transaction, which is in no oplog yet, has used one of {@code collections} or may create one in {@code databases}. */
    boolean hasOpenTransactionOn(Predicate<String> databases, Predicate<Name> collections);

    /** Ends the maintenance of the config members that a restore found cut off, once they are back. */
    void readmitConfigMembers();

    /**
     * Whether a collection, index, view or stored script of {@code names} was made, changed, renamed or removed after
     * {@code time}. Ask before the restore's first live change.
     */
    boolean isRedefinedSince(ClusterTime time, Predicate<Name> names);

    /** Like {@link #clientWriteSince}, for transactions alone. */
    Optional<String> clientTransactionSince(ClusterTime time, Set<UUID> collections);

    /** The time that undoes a restore of single documents, if its transaction has committed. If not, it never will. */
    Optional<ClusterTime> closeTicket(String operation);

    /** Whether the oplogs show a write after {@code time} by a user whom the write block does not stop. */
    boolean privilegedClientWroteSince(ClusterTime time);

    /** The likeliest clients to have passed the write block, each with its user and address. */
    List<String> privilegedClients();

    /** A shard that has had one transaction prepared, and not decided, for longer than {@code span}. */
    Optional<String> shardWithTransactionPreparedFor(Duration span);

    /** Makes every shard refuse the rewinds' workers whose round began before {@code time}. */
    void shutOutWorkers(ClusterTime time);

    /** Describes a change after {@code time} that one of {@code collections} had under its staging name, if there was one. */
    Optional<String> stagingChangeSince(ClusterTime time, Set<UUID> collections);

    /** Removes what is left of staging once its collections are gone, for the names that pass {@code staging}. */
    void clearStagingTraces(Predicate<Name> staging);

    /** Has the shards forget the ranges of staging collections that are gone. */
    default void dropStagingRoutingCaches() {}

    /** Drops, on every group, the collection with which a restore by files stops a member that lacks them. */
    void dropTripwire(String operation);

    /** A refusal as the control rows may hold it. */
    default String withIdsHidden(String reason) {
        return DocumentValues.removeFrom(reason);
    }
}
