package cutline.filebuild;

import cutline.bson.Fingerprint;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.run.Key;
import java.util.List;
import java.util.Optional;

/**
 * A witness that is too large to travel through the control tables. Whoever needs it reads it from the store.
 *
 * @param id the sort key of its {@code _id}
 * @param fingerprint tells it from a document of another shard that has the same id
 * @param indexes what it alone gives each index that was asked for
 */
public record LargeWitness(byte[] id, Fingerprint fingerprint, List<Multikey> indexes) {
    static LargeWitness of(byte[] document, List<Multikey> indexes) {
        return new LargeWitness(SortKey.ofId(document), fingerprintOf(document), indexes);
    }

    /** The files hold it even if it has been erased since they were asked for, as they do a small witness. */
    public byte[] readFrom(ClusterAt past, CollectionAt collection, List<Part> parts) {
        return parts.stream()
                .flatMap(part -> readFrom(past.withErased(), collection, part).stream())
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("the store lacks a witness that was built from it"));
    }

    private Optional<byte[]> readFrom(ClusterAt past, CollectionAt collection, Part part) {
        return past.lookup(collection, part, List.of(Key.of(part.uuid(), id))).toList().stream()
                .map(Folded::bytes)
                .filter(document -> fingerprintOf(document).equals(fingerprint))
                .findAny();
    }

    private static Fingerprint fingerprintOf(byte[] document) {
        return Fingerprint.NOTHING.with(RawDocument.of(document), false);
    }
}
