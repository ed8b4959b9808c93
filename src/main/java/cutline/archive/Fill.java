package cutline.archive;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.CatalogEdit;
import cutline.oplog.Namespaces;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import cutline.store.StoreAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Says that a collection came to hold exactly what some shards owned of another at an earlier time. A restore by files
 * puts documents into a collection without the oplog, so this is all that the log has of them. It is the body of a DDL
 * version of that collection's catalog entry, and takes effect at that version's time.
 *
 * @param filledWithout the {@link #digest} of each erased or evicted document that was left out; null if none was, unless
 *     the collection is capped. The first field present is
 *     the command's name, and a release that does not know it refuses the time
 * @param filledFromFiles advice that such a release prints
 * @param from the store that has the source; null for this one
 * @param owners the groups whose documents of {@code source} at {@code time} were taken
 * @param sharding null if the source had one owner, and so no orphans that count
 * @param heldSince if set, a drop of {@code source} after that time does not count
 */
public record Fill(
        @Nullable List<UUID> filledWithout,
        String filledFromFiles,
        String operation,
        UUID collection,
        @Nullable StoreAddress from,
        ClusterTime time,
        UUID source,
        List<Group> owners,
        @Nullable Sharding sharding,
        @Nullable ClusterTime heldSince) {
    /** The field of a restore's tripwire in which the arm lists its fills. */
    public static final String ARM_FIELD = Namespaces.FILLS_FIELD;

    public static final String ADVICE = "upgrade Cutline to read this time";

    /** @param config the source's document in {@code config.collections}, whose chunks {@code leader} has */
    public record Sharding(Group leader, BsonDocument config) {}

    /** A fill, and when it took effect. */
    public record Logged(Fill fill, ClusterTime at) {
        public static Optional<Logged> of(Version version) {
            boolean isFill = version.kind() == Version.Kind.DDL
                    && CatalogEdit.isFill(RawDocument.of(version.body()).first().name());
            return isFill
                    ? Optional.of(new Logged(Records.fromBytes(version.body(), Fill.class), version.time()))
                    : Optional.empty();
        }

        /** Those of one restore that a group's log has after {@code after}. */
        public static List<Logged> in(GroupView group, String operation, ClusterTime after, RunReader reader) {
            KeyRange catalog = KeyRange.of(Key.CATALOG);
            try (Cursor<Version> versions =
                    reader.scan(group.logRuns(after, group.log().settled()).in(catalog), catalog)) {
                return Streams.stream(versions)
                        .flatMap(version -> of(version).stream())
                        .filter(logged -> logged.fill().operation().equals(operation))
                        .toList();
            }
        }
    }

    /** The groups whose stored objects it needs, the one with the chunks first. */
    public List<Group> groups() {
        return Stream.concat(Stream.ofNullable(sharding).map(Sharding::leader), owners.stream())
                .distinct()
                .toList();
    }

    /** Stands for the id with that {@link Key#id sort key}, which is not to be repeated in the oplog or in a message. */
    public static UUID digest(byte[] sortKey) {
        ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256().hashBytes(sortKey).asBytes());
        return new UUID(hash.getLong(), hash.getLong());
    }

    /** Of documents that are each given as {@code {_id: value}}. */
    public static List<UUID> digests(List<BsonDocument> ids) {
        return ids.stream().map(id -> digest(SortKey.ofId(RawDocument.of(id)))).toList();
    }

    /** The value for {@link #ARM_FIELD}. */
    public static BsonArray toArray(List<Fill> fills) {
        return new BsonArray(fills.stream().map(Records::toDocument).toList());
    }
}
