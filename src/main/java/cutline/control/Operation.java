package cutline.control;

import com.google.common.base.Enums;
import cutline.base.ClusterTime;
import cutline.base.NewerRelease;
import java.text.ParsePosition;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;

/**
 * A backup, a restore, an undo or a standby. The one that is running is the value of the lock row.
 *
 * @param request what was asked for, in a form that the kind defines
 * @param cut a time that the leader waits to see stored; log holders hurry until their log has passed it
 */
public record Operation(
        String id,
        Kind kind,
        String startedBy,
        Instant startedAt,
        BsonDocument request,
        @Nullable ClusterTime cut) {
    private static final DateTimeFormatter ID_TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int RANDOM_DIGITS = 6;

    public enum Kind {
        BACKUP,
        RESTORE,
        UNDO,
        STANDBY,
        REBUILD,
        /** No operation, and no hold on the lock: the row that the next operation replaces. */
        VACANCY,
        /** Any that a later release adds. */
        UNKNOWN;

        static BsonDocument knownIn(BsonDocument record) {
            return Enums.getIfPresent(Kind.class, record.getString("kind").getValue())
                            .isPresent()
                    ? record
                    : record.clone().append("kind", new BsonString(UNKNOWN.name()));
        }

        public String label() {
            return this == UNKNOWN ? "operation" : name().toLowerCase(Locale.ROOT);
        }
    }

    /** Earlier releases take it for an operation of a later one, which they leave alone. */
    static Operation vacancyFor(Operation next) {
        return new Operation("vacancy", Kind.VACANCY, next.startedBy, next.startedAt, new BsonDocument(), null);
    }

    boolean holdsLock() {
        return kind != Kind.VACANCY;
    }

    public static String newId(Instant now) {
        return id(now, UUID.randomUUID().toString().substring(0, RANDOM_DIGITS));
    }

    public static String id(Instant time, String suffix) {
        return ID_TIME.format(time) + "-" + suffix;
    }

    /** The second that {@code id} was made of, if it ends in {@code suffix}. */
    public static Optional<Instant> timeIn(String id, String suffix) {
        return Optional.of(id)
                .filter(whole -> whole.endsWith("-" + suffix))
                .map(whole -> Instant.from(ID_TIME.parse(whole, new ParsePosition(0))));
    }

    /** Throws {@link NewerRelease} unless this release can do exactly what was asked for. */
    public <T extends Record> T requestAs(Class<T> type) {
        String what = kind.label() + " " + id;
        if (kind == Kind.UNKNOWN) {
            throw new NewerRelease(what, "it is neither a backup nor a restore");
        }
        NewerRelease.requireWritable(what, leastWriter());
        return Rows.decode(what, request, type);
    }

    /** A release with a lower {@link NewerRelease#WRITER_VERSION} takes no part in it. */
    public int leastWriter() {
        return Rows.leastWriter(request);
    }

    public Operation needingWriter(int version) {
        BsonDocument marked = new BsonDocument();
        marked.putAll(request);
        return new Operation(
                id, kind, startedBy, startedAt, marked.append(Rows.LEAST_WRITER, new BsonInt32(version)), cut);
    }

    public Operation withCut(ClusterTime time) {
        return new Operation(id, kind, startedBy, startedAt, request, time);
    }

    public String describe() {
        return kind.label() + " " + id + " (started at " + Instant.ofEpochSecond(startedAt.getEpochSecond()) + " by "
                + startedBy + ")";
    }
}
