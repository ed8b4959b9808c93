package cutline.oplog;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;

/**
 * The documents that one transaction wrote, or some of them. Each group logs its own, under the same {@code time} and {@code id}.
 * A transaction with a single write is logged only if it is an undo's or a restore's.
 *
 * @param time when it took effect
 * @param operation the undo that it belongs to, or {@link #RESTORE}
 * @param keys each cut to its {@link Key#floor}
 */
public record LoggedTransaction(
        ClusterTime time, long id, @Nullable String operation, List<Key> keys) {
    /** Stands for any restore of single documents. */
    public static final String RESTORE = "restore";

    private static final UUID COLLECTION = new UUID(0, 1);
    private static final int KEYS_IN_A_VERSION = 500;

    static LoggedTransaction named(String name, ClusterTime time, @Nullable String operation, List<Key> keys) {
        long id = idOf(name);
        return new LoggedTransaction(
                time, id, operation, keys.stream().map(Key::floor).toList());
    }

    /** The {@link #id} of the transaction with that {@code lsid} and {@code txnNumber}. */
    public static long idOf(BsonDocument session, long number) {
        return idOf(Entry.transaction(Field.of(session), number));
    }

    private static long idOf(String name) {
        return Hashing.murmur3_128().hashString(name, StandardCharsets.UTF_8).asLong();
    }

    /** Where those after {@code after} and up to {@code through} are stored, in order of time. */
    public static KeyRange range(ClusterTime after, ClusterTime through) {
        return new KeyRange(
                Key.of(COLLECTION, Longs.toByteArray(after.next().value())),
                Key.of(COLLECTION, Longs.toByteArray(through.next().value())));
    }

    /** {@code parts} are the versions of one key, from any groups. */
    public static LoggedTransaction of(List<Version> parts) {
        String operation = null;
        List<Key> keys = new ArrayList<>();
        for (Version part : parts) {
            RawDocument body = RawDocument.of(part.body());
            Field undo = body.find("undo");
            operation = undo == null ? operation : undo.string();
            body.decode()
                    .getArray("keys")
                    .forEach(key -> keys.add(new Key(key.asBinary().getData())));
        }
        Version any = parts.getFirst();
        return new LoggedTransaction(
                any.time(),
                ByteBuffer.wrap(any.key().id()).getLong(Long.BYTES),
                operation,
                keys.stream().distinct().toList());
    }

    List<Version> versions(int entry) {
        Key key = Key.of(
                COLLECTION,
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(time.value())
                        .putLong(id)
                        .array());
        List<Version> versions = new ArrayList<>();
        for (List<Key> some : keys.isEmpty() ? List.of(keys) : Lists.partition(keys, KEYS_IN_A_VERSION)) {
            BsonDocument body = Fields.of(
                    "keys",
                    some.stream().map(each -> new BsonBinary(each.bytes())).toList());
            if (operation != null) {
                body.put("undo", new BsonString(operation));
            }
            long ordinal = (long) entry << Short.SIZE | versions.size();
            versions.add(new Version(
                    key, time, ordinal, Kind.INSERT, RawDocument.of(body).copy()));
        }
        return versions;
    }
}
