package cutline.restore.staging;

import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.filebuild.DiskNeed;
import cutline.filebuild.DiskNeed.Table;
import cutline.fold.CatalogEntry;
import cutline.index.Writable;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.InsertionOrder;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request.Method;
import cutline.restore.schema.Indexes;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * Sets what one shard's part of a restore needs, by any route, against the free disk that its members' agents report. A
 * member that reports none is passed over. The plan asks for the tightest shards, and each holder for its own.
 */
public final class ShardDisk {
    private static final BsonDocument ID_INDEX =
            Fields.of("v", 2, "key", Fields.of("_id", 1), "name", CatalogEntry.ID_INDEX);

    private final Share share;
    private final List<AgentInfo> members;
    private final DesiredState desired;

    /**
     * What {@code shard} gets.
     *
     * @param rewrittenBytes of the documents that a rewind puts back in place
     */
    public record Share(String shard, List<Planned> written, List<Planned> loaded, long rewrittenBytes) {}

    private record Free(String host, long bytes) {}

    public ShardDisk(DesiredState desired, LiveAgents agents, Share share) {
        this.desired = desired;
        this.share = share;
        this.members = agents.all().stream()
                .filter(agent -> agent.group().shard().equals(share.shard())
                        && !agent.memberState().equals("ARBITER"))
                .toList();
    }

    public long leastFreeBytes() {
        return tightest().map(Free::bytes).orElse(Long.MAX_VALUE);
    }

    /** Refuses unless it fits. Returns about how large the work is: the disk that it needs, or more if much is dead. */
    public long require(Method method) {
        DiskNeed need = need();
        long needed = need.against(leastFreeBytes());
        Optional<Free> lacking = tightest().filter(free -> free.bytes() < needed);
        if (lacking.isPresent()) {
            String route = switch (method) {
                case FILES -> "a restore by files";
                case REWIND -> "a rewind";
                case LOAD, DOCUMENTS -> "a load";
            };
            throw new Refused(
                    Refused.Ground.LACK_OF_DISK,
                    route + " is not possible: it needs about " + Units.bytes(needed) + " beside the data of "
                            + lacking.get().host() + ", which has "
                            + Units.bytes(lacking.get().bytes()) + " free");
        }
        return Math.max(needed, need.storedBytes() / 2);
    }

    /** See {@link DiskNeed#likely}. */
    public long likelyBytes() {
        return need().likely();
    }

    private DiskNeed need() {
        List<Table> tables = Stream.concat(
                        share.written().stream().map(collection -> table(collection, false)),
                        share.loaded().stream().map(collection -> table(collection, true)))
                .toList();
        long oplogRoom = members.stream()
                .flatMap(member -> member.disk().stream())
                .mapToLong(AgentInfo.Disk::oplogRoomBytes)
                .max()
                .orElse(0);
        return new DiskNeed(desired.past(), tables, new DiskNeed.Logging(oplogRoom, share.rewrittenBytes()));
    }

    private Table table(Planned collection, boolean loaded) {
        List<Part> parts = desired.partsFor(collection, share.shard());
        CollectionAt source = collection.source();
        boolean clustered = source.options().containsKey("clusteredIndex") || source.isTimeSeries();
        return new Table(
                source,
                parts,
                Stream.concat(
                                clustered ? Stream.empty() : Stream.of(ID_INDEX),
                                Indexes.specsOf(source.heldBy(parts)).stream())
                        .toList(),
                Writable.compressorOf(source.options()).orElse(null),
                !loaded && (InsertionOrder.isKeptBy(source.options()) || (clustered && parts.size() > 1)),
                loaded);
    }

    /** A build takes over the files that an earlier one has kept, so those count as free for it. */
    private Optional<Free> tightest() {
        return members.stream()
                .flatMap(member -> {
                    Optional<Long> forFiles = member.fileAccess()
                            .filter(files -> files.whyNot() == null)
                            .map(AgentInfo.FileAccess::freeBytes);
                    Optional<Long> free = share.written().isEmpty()
                            ? member.disk().map(AgentInfo.Disk::freeBytes).or(() -> forFiles)
                            : forFiles;
                    return free.map(bytes -> new Free(member.host(), bytes)).stream();
                })
                .min(Comparator.comparingLong(Free::bytes));
    }
}
