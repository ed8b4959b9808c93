package cutline.run;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The keys from {@code from} up to but not including {@code to}. With no {@code to} there is no upper end. */
public record KeyRange(Key from, @Nullable Key to) {
    public static final KeyRange ALL = new KeyRange(Key.first(Key.CATALOG), null);

    public static KeyRange of(UUID collection) {
        long low = collection.getLeastSignificantBits() + 1;
        long high = collection.getMostSignificantBits() + (low == 0 ? 1 : 0);
        return new KeyRange(Key.first(collection), low == 0 && high == 0 ? null : Key.first(new UUID(high, low)));
    }

    /** From the first of {@code collections} through the last, with any that lie between. */
    public static KeyRange spanning(Collection<UUID> collections) {
        Comparator<UUID> order = Comparator.comparing(Key::first);
        return new KeyRange(
                Key.first(Collections.min(collections, order)),
                of(Collections.max(collections, order)).to());
    }

    /** The same ids in another collection. This range must lie in one. */
    public KeyRange in(UUID other) {
        return new KeyRange(
                from.in(other),
                to != null && to.sameCollection(from) ? to.in(other) : of(other).to());
    }

    public boolean contains(Key key) {
        return overlaps(key, key);
    }

    /** Whether any key from {@code first} through {@code last} is in this range. */
    public boolean overlaps(Key first, Key last) {
        return last.compareTo(from) >= 0 && (to == null || first.compareTo(to) < 0);
    }

    /** The part of this range that lies in {@code other}. */
    public Optional<KeyRange> within(KeyRange other) {
        return contains(other.from) || other.contains(from)
                ? Optional.of(new KeyRange(
                        Comparators.max(from, other.from), other.to != null && contains(other.to) ? other.to : to))
                : Optional.empty();
    }

    /** What is left of this range once everything through {@code key} has been dealt with. */
    public KeyRange after(Key key) {
        return new KeyRange(Comparators.max(from, key.next()), to);
    }

    /** Cuts this range at ascending {@code points} that lie inside it. */
    public List<KeyRange> cutAt(List<Key> points) {
        List<KeyRange> pieces = new ArrayList<>();
        Key start = from;
        for (Key point : points) {
            pieces.add(new KeyRange(start, point));
            start = point;
        }
        pieces.add(new KeyRange(start, to));
        return pieces;
    }

    /** The one collection that this range lies in, if it lies in one. */
    public Optional<UUID> onlyCollection() {
        Key end = of(from.collection()).to();
        boolean inside = end == null || (to != null && to.compareTo(end) <= 0);
        return inside ? Optional.of(from.collection()) : Optional.empty();
    }
}
