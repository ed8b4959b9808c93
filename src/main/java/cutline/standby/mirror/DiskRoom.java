package cutline.standby.mirror;

import com.google.common.collect.Lists;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** Keeps the copies of dropped collections from filling a shard's disk, as a frequent {@code $out} would have them do. */
final class DiskRoom {

    private static final Duration LOOK_EVERY = Duration.ofSeconds(10);

    /** A twentieth of the disk is kept free. */
    private static final int RESERVE_SHARE = 20;

    private final MirrorContext context;
    private Duration lookedAt;

    DiskRoom(MirrorContext context) {
        this.context = context;
        this.lookedAt = context.clock().uptime().minus(LOOK_EVERY);
    }

    /** Those of {@code kept} that must go before their day is over. */
    List<UUID> surplusIfDue(Map<UUID, ClusterTime> kept, Supplier<Map<UUID, MirrorCopy>> copies) {
        if (kept.isEmpty() || context.clock().since(lookedAt).compareTo(LOOK_EVERY) < 0) {
            return List.of();
        }
        lookedAt = context.clock().uptime();
        BsonDocument disk = context.primary().run(Server.ADMIN, Server.command("dbStats"));
        long total = disk.getNumber("fsTotalSize").longValue();
        long free = total - disk.getNumber("fsUsedSize").longValue();
        if (free >= total / RESERVE_SHARE) {
            return List.of();
        }
        List<MirrorCopy> oldestFirst = kept.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .flatMap(copy -> Stream.ofNullable(copies.get().get(copy.getKey())))
                .toList();
        int count = countToDrop(oldestFirst.stream().map(this::bytesOf).toList(), free, total);
        if (count > 0) {
            context.heldLease()
                    .post("the disk is nearly full, so the standby no longer keeps the oldest "
                            + Units.count(count, "dropped collection"));
        }
        return Lists.transform(oldestFirst.subList(0, count), MirrorCopy::uuid);
    }

    /** Copies that together take less than is free are not what fills the disk, so they stay. */
    static int countToDrop(List<Long> bytes, long free, long total) {
        long kept = bytes.stream().mapToLong(Long::longValue).sum();
        int count = 0;
        for (long freed = 0; free + freed < Math.min(total / RESERVE_SHARE, kept - freed); count++) {
            freed += bytes.get(count);
        }
        return count;
    }

    private long bytesOf(MirrorCopy copy) {
        return context.primary()
                .run(copy.name().db(), Fields.of("collStats", copy.name().collection()))
                .getNumber("totalSize")
                .longValue();
    }
}
