package cutline.image;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import cutline.base.ClusterTime;
import cutline.bson.SortKey;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Sorter;
import cutline.run.Version;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.bson.BsonInt64;

/**
 * How far earlier holders got with a capped collection. Its images are numbered in insertion order, so they count only as
 * far as each of this member's records has one, with a higher number than the record before it.
 */
record CopiedPrefix(CopyContext copying, CollectionToCopy source) {
    /** What is left of {@code all}. */
    Optional<RecordRange> restOf(RecordRange all) {
        if (copying.committed.runsOf(source.uuid()).isEmpty()) {
            return Optional.of(all);
        }
        try (Sorter byRecord = new Sorter(UncopiedRecords.SORTER_BYTES)) {
            new UncopiedRecords(copying, source)
                    .ordinalsInStorage(
                            all,
                            (recordId, ordinal) -> byRecord.add(new Version(
                                    Key.of(source.uuid(), SortKey.of(new BsonInt64(recordId))),
                                    ClusterTime.MIN,
                                    0,
                                    Version.Kind.IMAGE,
                                    Bytes.concat(Longs.toByteArray(recordId), Longs.toByteArray(ordinal)))));
            try (Cursor<Version> records = copying.heldLease.waiting(byRecord::sorted)) {
                return firstOutOfOrder(records)
                        .filter(first -> first <= all.last())
                        .map(first -> new RecordRange(first, all.last()));
            }
        }
    }

    private Optional<Long> firstOutOfOrder(Cursor<Version> records) {
        long before = UncopiedRecords.NOT_COPIED;
        while (records.hasNext()) {
            ByteBuffer record = ByteBuffer.wrap(records.next().body());
            long recordId = record.getLong();
            long ordinal = record.getLong();
            if (ordinal <= before) {
                return Optional.of(recordId);
            }
            before = ordinal;
            copying.heldLease.progressed();
        }
        return Optional.empty();
    }
}
