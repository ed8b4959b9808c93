package cutline.past;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import cutline.archive.Sources;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.Folded;
import cutline.fold.Unfoldable;
import cutline.run.Key;
import cutline.run.RunReader;
import cutline.run.Version;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Mends the images in a base that release 0.1.0 compacted. Its fold left {@code _id} wherever an update's oplog entry had it,
 * or left it out. A lost one comes back from the key if that gives its type, and otherwise from what the base was made of.
 */
public final class IdRepair {
    private final Supplier<Boolean> needed;
    private final Supplier<Optional<GroupAt>> inputs;

    public IdRepair(RunReader reader, Sources sources) {
        this.needed = Suppliers.memoize(sources::mayHoldWrongIds);
        this.inputs = Suppliers.memoize(
                () -> requireNonNull(sources.compacted()).inputs().map(earlier -> new GroupAt(reader, earlier)));
    }

    /** An image that cannot be mended is left as it is, since a later version may replace it. */
    public Version apply(Version version) {
        byte[] body = version.body();
        if (version.kind() != Version.Kind.IMAGE || Ids.isFirst(body) || !needed.get()) {
            return version;
        }
        Key key = version.key();
        byte[] withId = RawDocument.of(body).find("_id") != null
                ? body
                : SortKey.onlyIdWith(key.id()).or(() -> foldAgain(key)).orElse(null);
        return new Version(key, version.time(), version.ordinal(), version.kind(), Ids.putFirst(body, withId));
    }

    private Optional<byte[]> foldAgain(Key key) {
        try {
            return inputs.get()
                    .flatMap(group ->
                            group.lookup(List.of(key)).toList().stream().findAny())
                    .map(Folded::bytes);
        } catch (Unfoldable lostThereToo) {
            return Optional.empty();
        }
    }
}
