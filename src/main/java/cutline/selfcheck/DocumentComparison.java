package cutline.selfcheck;

import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.fold.Unfoldable;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.selfcheck.MemberSnapshot.Found;
import cutline.selfcheck.MemberSnapshot.Held;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.bson.BsonMaxKey;

/**
 * Compares some folded documents of one collection with one member's, byte for byte. It returns those that differ, that
 * only one side has or that cannot be folded, each by its key and with its id as {@code {_id: value}}.
 */
record DocumentComparison(GroupAt stored, MemberSnapshot member, CatalogEntry collection) {
    private static final int DOCUMENTS_IN_A_RANGE = 500;

    /** A few live documents can span many stored versions, as in a queue. */
    private static final long MOST_BYTES_IN_A_RANGE = 32 << 20;

    Map<Key, byte[]> ofIds(List<byte[]> ids) {
        Found live = member.withIds(collection, ids);
        TreeMap<Key, byte[]> asked = new TreeMap<>();
        if (live.whole()) {
            ids.forEach(id -> asked.put(Key.of(collection.uuid(), SortKey.ofId(id)), id));
        }
        return ofKeys(asked, live);
    }

    /**
     * All of a small collection, or consecutive documents from a random place in a large one. This relies on the store and
     * the server ordering ids alike, so let {@link #ofIds} have the last word.
     */
    Map<Key, byte[]> ofAnyRange() {
        Optional<byte[]> first = member.anyId(collection, DOCUMENTS_IN_A_RANGE);
        Found live = member.startingAt(collection, first.orElse(null), DOCUMENTS_IN_A_RANGE);
        Optional<KeyRange> range =
                rangeOf(first, live).filter(keys -> stored.estimateBytes(keys) <= MOST_BYTES_IN_A_RANGE);
        if (range.isEmpty()) {
            return ofKeys(new TreeMap<>(), live);
        }

        Map<Key, byte[]> differing = idsOf(live);
        fold(stored.hasLargeDocuments(range.get()), () -> stored.documents(range.get()), live, differing);
        return differing;
    }

    /** Under a collation the server's order is another, so only the whole collection is a range of keys. */
    private Optional<KeyRange> rangeOf(Optional<byte[]> first, Found live) {
        KeyRange all = KeyRange.of(collection.uuid());
        if (first.isEmpty() && live.whole()) {
            return Optional.of(all);
        }
        if (collection.options().containsKey("collation") || live.documents().isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(new KeyRange(
                first.map(id -> Key.of(collection.uuid(), SortKey.ofId(id))).orElse(all.from()),
                live.whole()
                        ? Key.of(collection.uuid(), SortKey.of(new BsonMaxKey()))
                        : live.documents().lastEntry().getKey().next()));
    }

    private Map<Key, byte[]> ofKeys(TreeMap<Key, byte[]> asked, Found live) {
        Map<Key, byte[]> differing = idsOf(live);
        asked.putAll(differing);
        List<Key> keys = List.copyOf(asked.keySet());
        Optional<Key> unfoldable = fold(stored.hasLargeDocuments(keys), () -> stored.lookup(keys), live, differing);
        unfoldable.filter(asked::containsKey).ifPresent(key -> differing.put(key, asked.get(key)));
        return differing;
    }

    /**
     * Takes out of {@code differing} what the fold agrees with, and adds what only the fold has. Returns the key at which
     * folding stopped; those after it count as equal.
     */
    private Optional<Key> fold(
            boolean large, Supplier<Cursor<Folded>> folding, Found live, Map<Key, byte[]> differing) {
        return LargeDocuments.inTurnIf(large, () -> {}, () -> {
            try (Cursor<Folded> documents = folding.get()) {
                documents.forEachRemaining(document -> compare(document, live, differing));
                return Optional.empty();
            } catch (Unfoldable unfoldable) {
                // The fold reads ahead, so nothing is known of the keys just before it either.
                differing.keySet().removeIf(key -> !key.equals(unfoldable.key()));
                return Optional.of(unfoldable.key());
            }
        });
    }

    private static void compare(Folded document, Found live, Map<Key, byte[]> differing) {
        Held held = live.documents().get(document.key());
        if (held == null && differing.size() < 2 * DOCUMENTS_IN_A_RANGE) {
            differing.put(document.key(), Ids.only(document.bytes()));
        } else if (held != null && held.digest().equals(MemberSnapshot.digest(RawDocument.of(document.bytes())))) {
            differing.remove(document.key());
        }
    }

    private static Map<Key, byte[]> idsOf(Found live) {
        Map<Key, byte[]> ids = new HashMap<>();
        live.documents().forEach((key, held) -> ids.put(key, held.id()));
        return ids;
    }
}
