package cutline.diff;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.diff.GroupLog.CatalogChange;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.GroupAt;
import java.util.List;
import java.util.UUID;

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
    record Holder(Stretch stretch, String shard, List<ClusterTime> drops) {
        GroupLog log() {
            return stretch.log().group(shard);
        }

        GroupAt start() {
            return stretch.start().group(shard);
        }

        UUID uuid() {
            return stretch.uuid();
        }

        boolean owns(byte[] document, ClusterTime time) {
            return stretch.span().contains(time)
                    && stretch.owners().shardOf(document, time).equals(shard);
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
        return owners.shards().stream()
                .map(shard -> new Holder(this, shard, dropsOn(shard)))
                .toList();
    }

    private List<ClusterTime> dropsOn(String shard) {
        return log.group(shard).catalogChanges().stream()
                .filter(change -> change.after() == null
                        && change.sides().anyMatch(entry -> entry.uuid().equals(uuid())))
                .map(CatalogChange::time)
                .toList();
    }
}
