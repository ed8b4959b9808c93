package cutline.past;

import com.google.common.hash.Hashing;
import cutline.oplog.Namespaces;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.UUID;

/** The name of a collection or view. A time series has two, unless it is viewless: its view's, and that of its buckets. */
public record Name(String db, String collection) implements Comparable<Name> {
    private static final Comparator<Name> ORDER = Comparator.comparing(Name::db).thenComparing(Name::collection);

    /** {@code namespace} is {@code DB.COLLECTION}. */
    public static Name parse(String namespace) {
        int dot = namespace.indexOf('.');
        return new Name(namespace.substring(0, dot), namespace.substring(dot + 1));
    }

    /** What the names of one restore's staging collections start with. */
    public static String stagingPrefix(String restoreId) {
        return Namespaces.STAGING_PREFIX + Hashing.farmHashFingerprint64().hashString(restoreId, StandardCharsets.UTF_8)
                + ".";
    }

    public boolean holdsBuckets() {
        return collection.startsWith(Namespaces.BUCKETS_PREFIX);
    }

    /** The name that users know: for buckets, that of their view. */
    public Name visible() {
        return holdsBuckets() ? new Name(db, collection.substring(Namespaces.BUCKETS_PREFIX.length())) : this;
    }

    public Name buckets() {
        return new Name(db, Namespaces.BUCKETS_PREFIX + visible().collection());
    }

    /** Where the restore builds what will take this name. No other restore or collection uses the same place. */
    public Name staging(String restoreId, UUID source) {
        Name staging = new Name(db, stagingPrefix(restoreId) + source);
        return holdsBuckets() ? staging.buckets() : staging;
    }

    public boolean inStaging() {
        return Namespaces.isStaging(collection);
    }

    /** False for what the server or Cutline keeps for itself, and for {@code system.js}, which cannot be renamed. */
    public boolean ordinary() {
        return Namespaces.isUserDatabase(db) && !inStaging() && (holdsBuckets() || !collection.startsWith("system."));
    }

    /** Whether Queryable Encryption keeps in it what a query needs to find another collection's documents. */
    public boolean holdsEncryptionState() {
        return collection.startsWith("enxcol_.");
    }

    @Override
    public int compareTo(Name other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return db + "." + collection;
    }
}
