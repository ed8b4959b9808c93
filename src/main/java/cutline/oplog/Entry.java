package cutline.oplog;

import com.google.common.base.Preconditions;
import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import java.util.HexFormat;
import java.util.UUID;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * The fields that matter in an oplog entry, or in one operation of an {@code applyOps}, found in one pass. Asking for
 * one that is absent throws {@link IllegalArgumentException}.
 */
final class Entry {
    private static final long APPLIED_SEPARATELY = 1;
    private static final RecentTexts TEXTS = new RecentTexts();

    private String op = "";
    private String namespace = "";
    private boolean fromMigrate;
    private boolean ofTimeSeries;
    private long term;
    private long multiOpType;
    private long transactionNumber;
    private ClusterTime time = ClusterTime.MIN;
    private ClusterTime previous = ClusterTime.MIN;
    private @Nullable Field collection;
    private @Nullable Field object;
    private @Nullable Field target;
    private @Nullable Field session;

    Entry(RawDocument entry) {
        for (Field field : entry) {
            switch (TEXTS.of(field.bytes(), field.start() + 1, field.valueStart() - 1)) {
                case "op" -> op = textOf(field);
                case "ns" -> namespace = textOf(field);
                case "ui" -> collection = field;
                case "o" -> object = field;
                case "o2" -> target = field;
                case "ts" -> time = new ClusterTime(field.longValue());
                case "t" -> term = field.longValue();
                case "fromMigrate" -> fromMigrate = field.isTrue();
                case "isTimeseries" -> ofTimeSeries = field.isTrue();
                case "lsid" -> session = field;
                case "txnNumber" -> transactionNumber = field.longValue();
                case "multiOpType" -> multiOpType = field.longValue();
                case "prevOpTime" ->
                    previous = new ClusterTime(field.document().require("ts").longValue());
                default -> {}
            }
        }
    }

    String op() {
        return op;
    }

    String namespace() {
        return namespace;
    }

    ClusterTime time() {
        return time;
    }

    /** Only a viewless one's entries say so. */
    boolean isOfTimeSeries() {
        return ofTimeSeries;
    }

    long term() {
        return term;
    }

    /** The time of this transaction's entry before this one, or {@link ClusterTime#MIN} for its first. */
    ClusterTime previous() {
        return previous;
    }

    /** True of a transaction's entry and a retryable write's. */
    boolean hasSession() {
        return session != null;
    }

    RawDocument session() {
        return present(session, "lsid").document();
    }

    long transactionNumber() {
        return transactionNumber;
    }

    /** Whether the server wrote it to move a range or to clear away orphans, so that no client saw a change. */
    boolean isFromMigration() {
        return fromMigrate;
    }

    boolean namesCollection() {
        return collection != null;
    }

    UUID collection() {
        return present(collection, "ui").uuid();
    }

    RawDocument object() {
        return present(object, "o").document();
    }

    /** The key of the document that an update changes. */
    RawDocument target() {
        return present(target, "o2").document();
    }

    /** The command's name, or nothing if this is not one. */
    String command() {
        return op.equals("c") ? object().first().name() : "";
    }

    boolean says(String flag) {
        Field field = object().find(flag);
        return field != null && field.isTrue();
    }

    /** A retryable batch is chained like a transaction, but each of its entries takes effect by itself. */
    boolean standsAlone() {
        return multiOpType != 0;
    }

    void checkBatchKind() {
        Preconditions.checkArgument(multiOpType <= APPLIED_SEPARATELY, "unknown multiOpType %s", multiOpType);
    }

    /** For a batch: whether a client's transaction made it, and not the server's own grouping of writes. */
    boolean isOfTransaction() {
        return session != null && !standsAlone();
    }

    /** Batches without a session share one name, as their entries are never interleaved. */
    String transaction() {
        return session == null ? "" : transaction(session, transactionNumber);
    }

    static String transaction(Field session, long number) {
        return HexFormat.of().formatHex(SortKey.of(session)) + number;
    }

    /** For the entry that prepares a transaction. */
    PreparedTransaction asPrepared() {
        return new PreparedTransaction(present(session, "lsid").document().decode(), transactionNumber, time);
    }

    private static String textOf(Field field) {
        return field.type() == BsonType.STRING
                ? TEXTS.of(field.bytes(), field.valueStart() + Integer.BYTES, field.end() - 1)
                : field.string();
    }

    private static Field present(@Nullable Field field, String name) {
        if (field == null) {
            throw new IllegalArgumentException("no field named " + name);
        }
        return field;
    }
}
