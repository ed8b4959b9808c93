package cutline.diff;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells apart the documents that have one {@code _id}, side by side or in turn. A document is known by its shard key, and
 * takes a new one only by a client's update. Cutline may give it back one that it has had. Any other change of key puts
 * another document in its place. Give it the id's changes oldest first.
 */
public final class DocumentNumbers {
    /** Of the deleted documents under one id, only so many of the latest are known again when they return. */
    public static final int DELETED_KEPT = 16;

    private final List<Document> present = new ArrayList<>();
    private final List<Document> deleted = new ArrayList<>();
    private int count;

    /** What the log says of one change. The last two may read the store, and are seldom asked. */
    public interface Evidence {
        Object shardKeyOf(byte[] document);

        boolean isClientsUpdate(byte[] before, byte[] after);

        boolean isByCutline();
    }

    /** One document's share of a change. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Numbered(int document, byte @Nullable [] before, byte @Nullable [] after) {}

    private static final class Document {
        final int number;

        /** Kept whole, as a reshard makes a shard key of other fields. */
        final byte[] first;

        final Set<Object> earlierKeys = new HashSet<>();
        byte[] last;

        Document(int number, byte[] first) {
            this.number = number;
            this.first = first;
            this.last = first;
        }
    }

    /** If the two sides are different documents, it gives the delete and then the insert. */
    public List<Numbered> follow(byte @Nullable [] before, byte @Nullable [] after, Evidence evidence) {
        if (before == null) {
            return List.of(insert(requireNonNull(after), evidence));
        }
        Document document = presentAs(before);
        if (after != null && becomes(document, after, evidence)) {
            return List.of(new Numbered(document.number, before, after));
        }
        Numbered delete = delete(document);
        if (after == null) {
            return List.of(delete);
        }
        Numbered insert = insert(after, evidence);
        return insert.document() == document.number
                ? List.of(new Numbered(document.number, before, after))
                : List.of(delete, insert);
    }

    private Document presentAs(byte[] state) {
        for (Document document : present) {
            if (Arrays.equals(document.last, state)) {
                return document;
            }
        }
        present.add(new Document(count++, state));
        return present.getLast();
    }

    private static boolean becomes(Document document, byte[] after, Evidence evidence) {
        Object key = evidence.shardKeyOf(document.last);
        if (!key.equals(evidence.shardKeyOf(after))) {
            if (!evidence.isClientsUpdate(document.last, after)) {
                return false;
            }
            document.earlierKeys.add(key);
        }
        document.last = after;
        return true;
    }

    private Numbered delete(Document document) {
        present.remove(document);
        deleted.add(document);
        if (deleted.size() > DELETED_KEPT) {
            deleted.removeFirst();
        }
        return new Numbered(document.number, document.last, null);
    }

    private Numbered insert(byte[] state, Evidence evidence) {
        Optional<Document> known = deleted.isEmpty() ? Optional.empty() : returning(state, evidence);
        known.ifPresent(document -> {
            deleted.remove(document);
            document.earlierKeys.add(evidence.shardKeyOf(document.last));
        });
        Document document = known.orElseGet(() -> new Document(count++, state));
        document.last = state;
        present.add(document);
        return new Numbered(document.number, null, state);
    }

    private Optional<Document> returning(byte[] state, Evidence evidence) {
        Object key = evidence.shardKeyOf(state);
        return lastDeleted(each -> key.equals(evidence.shardKeyOf(each.last))
                || ((each.earlierKeys.contains(key) || key.equals(evidence.shardKeyOf(each.first)))
                        && evidence.isByCutline()));
    }

    private Optional<Document> lastDeleted(Predicate<Document> wanted) {
        return deleted.reversed().stream().filter(wanted).findFirst();
    }
}
