package cutline.past;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import cutline.archive.Sources;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.Folded;
import cutline.fold.Unfoldable;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Mends the images in a base that release 0.1.0 compacted. Its fold left {@code _id} wherever an update's oplog entry had it,
 * or left it out. A lost one comes back from the key if that gives its type. Otherwise only what the base was made of can tell,
 * because {@code applyOps} may really have stored a document with {@code _id} second.
 */
public final class IdRepair {
    static final byte[] WITHOUT_ID = {5, 0, 0, 0, 0};

    /** After this many lookups there are probably many more to come, and it is cheaper to fold their neighbours too. */
    private static final int SINGLE_LOOKUPS = 16;

    private static final long AHEAD_BYTES = 1 << 20;

    private final Supplier<Boolean> needed;
    private final Supplier<Optional<GroupAt>> inputs;
    private final AtomicLong lookups = new AtomicLong();
    private final Cache<Key, byte[]> foldedAhead = CacheBuilder.newBuilder()
            .maximumWeight(16 * AHEAD_BYTES)
            .<Key, byte[]>weigher((_, document) -> document.length)
            .build();

    public IdRepair(RunReader reader, Sources sources) {
        this.needed = Suppliers.memoize(sources::mayHoldWrongIds);
        this.inputs = Suppliers.memoize(
                () -> requireNonNull(sources.compacted()).inputs().map(earlier -> new GroupAt(reader, earlier)));
    }

    /** An image that cannot be mended is left with no id. The fold refuses that, unless a later version replaces it. */
    public Version apply(Version version) {
        byte[] body = version.body();
        if (version.kind() != Version.Kind.IMAGE || Ids.isFirst(body) || !needed.get()) {
            return version;
        }
        Key key = version.key();
        byte[] mended = SortKey.onlyIdWith(key.id())
                .filter(_ -> RawDocument.of(body).find("_id") == null)
                .map(id -> Ids.putFirst(body, id))
                .or(() -> inputs.get().flatMap(group -> foldAgain(group, key)))
                .orElse(WITHOUT_ID);
        return new Version(key, version.time(), version.ordinal(), version.kind(), mended);
    }

    private Optional<byte[]> foldAgain(GroupAt group, Key key) {
        if (foldedAhead.getIfPresent(key) == null && lookups.incrementAndGet() > SINGLE_LOOKUPS) {
            foldAhead(group, key);
        }
        try {
            return Optional.ofNullable(foldedAhead.getIfPresent(key))
                    .or(() -> group.lookup(List.of(key)).toList().stream()
                            .findAny()
                            .map(Folded::bytes));
        } catch (Unfoldable lostThereToo) {
            return Optional.empty();
        }
    }

    private void foldAhead(GroupAt group, Key from) {
        try (Cursor<Folded> documents = group.documents(
                new KeyRange(from, KeyRange.of(from.collection()).to()))) {
            for (long bytes = 0; bytes < AHEAD_BYTES && documents.hasNext(); ) {
                Folded document = documents.next();
                foldedAhead.put(document.key(), document.bytes());
                bytes += document.bytes().length;
            }
        } catch (Unfoldable _) {
            // It may be a neighbour, so the lookup decides.
        }
    }
}
