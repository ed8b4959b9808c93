package cutline.diff;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.diff.GroupLog.CatalogChange;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.GroupAt;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * One collection over a span in which it had one UUID.
 *
 * @param start the cluster at the span's start, from which {@code collection} is
 */
record Stretch(ClusterLog log, Span span, ClusterAt start, CollectionAt collection, Owners owners) {
    /**
     * What one shard held of it.
     *
     * @param drops when the shard dropped its part. No delete is logged for the documents
     */
    record Holder(Stretch stretch, GroupLog log, List<ClusterTime> drops) {
        String shard() {
            return log.group().shard();
        }

        /** The stretch's start, or when the shard joined. */
        ClusterTime from() {
            return stretch.span().from().max(log.span().from());
        }

        GroupAt start() {
            return from().equals(stretch.span().from()) ? stretch.start().group(shard()) : log.start();
        }

        UUID uuid() {
            return stretch.uuid();
        }

        boolean owns(byte[] document, ClusterTime time) {
            return stretch.span().contains(time)
                    && log.span().contains(time)
                    && stretch.owners().shardOf(document, time).equals(shard());
        }
    }

    UUID uuid() {
        return collection.uuid();
    }

    /** Whether a write at {@code time} is one of its own. */
    boolean covers(ClusterTime time) {
        return time.isAfter(span.from()) && !time.isAfter(span.to());
    }

    List<Holder> holders() {
        return log.groups().stream()
                .filter(group -> owners.shards().contains(group.group().shard()))
                .filter(group -> !group.span().from().isAfter(span.to())
                        && !group.span().to().isBefore(span.from()))
                .sorted(Comparator.comparing(group -> group.group().shard()))
                .map(group -> new Holder(this, group, dropsIn(group)))
                .toList();
    }

    Stream<String> unloggedOwners() {
        return owners.shards().stream()
                .filter(shard -> log.groups().stream()
                        .noneMatch(group -> group.group().shard().equals(shard)));
    }

    private List<ClusterTime> dropsIn(GroupLog group) {
        return group.catalogChanges().stream()
                .filter(change -> change.after() == null
                        && change.sides().anyMatch(entry -> entry.uuid().equals(uuid())))
                .map(CatalogChange::time)
                .toList();
    }
}
