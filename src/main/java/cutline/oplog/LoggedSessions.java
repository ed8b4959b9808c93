package cutline.oplog;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Version;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.BsonNull;

/**
 * The newest retryable write or committed transaction of each session in one slice. A rebuilt shard needs them to tell a
 * retry from a new write. See journal/rebuild-shard.md.
 */
public final class LoggedSessions {
    private static final UUID COLLECTION = new UUID(0, 4);
    private static final String SESSIONS = "sessions";
    private static final int IN_A_VERSION = 1000;
    private static final int HEAP_BYTES_EACH = 256;

    /** By the bytes of the entries' own {@code lsid}, which are decoded once a slice. */
    private final Map<ByteBuffer, Numbered> newest = new HashMap<>();

    private record Numbered(long number, boolean committed) {}

    /** @param committed false for a retryable write */
    public record LastWrite(BsonDocument session, long number, boolean committed) {
        /**
         * The server runs some retryable writes as transactions in a child session, which stand for the client's own write.
         * Empty for any other child, which no client can retry.
         */
        public static Optional<LastWrite> of(BsonDocument lsid, long number, boolean committed) {
            BsonDocument client =
                    Fields.of("id", lsid.get("id", BsonNull.VALUE), "uid", lsid.get("uid", BsonNull.VALUE));
            if (lsid.isNumber("txnNumber")) {
                return Optional.of(
                        new LastWrite(client, lsid.getNumber("txnNumber").longValue(), false));
            }
            return lsid.containsKey("txnUUID")
                    ? Optional.empty()
                    : Optional.of(new LastWrite(client, number, committed));
        }

        /** Of two of one session. */
        public LastWrite orLater(LastWrite other) {
            return other.number > number || (other.number == number && other.committed) ? other : this;
        }
    }

    /** Where the slices that end after {@code after} have them. */
    public static KeyRange range(ClusterTime after) {
        return KeyRange.of(COLLECTION).after(Key.of(COLLECTION, Longs.toByteArray(after.value())));
    }

    public static List<LastWrite> in(Version version) {
        return RawDocument.of(version.body()).decode().getArray(SESSIONS).stream()
                .map(each -> Records.fromDocument(each.asDocument(), LastWrite.class))
                .toList();
    }

    void note(Entry entry, boolean committed) {
        newest.merge(
                ByteBuffer.wrap(entry.session().copy()),
                new Numbered(entry.transactionNumber(), committed),
                (known, next) -> next.number() < known.number() ? known : next);
    }

    long heapBytes() {
        return (long) HEAP_BYTES_EACH * newest.size();
    }

    void endSlice(ClusterTime lastEntry, Consumer<Version> out) {
        List<BsonDocument> all = newest.entrySet().stream()
                .flatMap(each -> LastWrite.of(
                        RawDocument.of(each.getKey().array()).decode(),
                        each.getValue().number(),
                        each.getValue().committed())
                        .stream())
                .map(Records::toDocument)
                .toList();
        newest.clear();

        Key key = Key.of(COLLECTION, Longs.toByteArray(lastEntry.value()));
        long ordinal = 0;
        for (List<BsonDocument> some : Lists.partition(all, IN_A_VERSION)) {
            byte[] body = RawDocument.of(Fields.of(SESSIONS, some)).copy();
            out.accept(new Version(key, lastEntry, ordinal++, Version.Kind.INSERT, body));
        }
    }
}
