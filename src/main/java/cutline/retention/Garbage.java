package cutline.retention;

import cutline.archive.Archive;
import cutline.archive.Pin;
import cutline.store.ObjectStore;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** Objects that nothing stored names any more, and that nothing will name again. */
public final class Garbage {
    static final Garbage NONE = new Garbage(new NumberedKeys(), List.of());

    private final NumberedKeys keys;
    private final List<Pin> pins;

    /** @param pins the restores that were running once that was so; they may still be reading these objects */
    Garbage(NumberedKeys keys, List<Pin> pins) {
        this.keys = keys;
        this.pins = pins;
    }

    public boolean isEmpty() {
        return keys.isEmpty();
    }

    /** True if it is all gone. While one of its pins stands, nothing is deleted. */
    public boolean tryDelete(Archive archive, DeletePace pace) {
        return !isPinned(archive) && pace.delete(archive.store(), keys.under(""));
    }

    public Garbage except(Predicate<String> wanted) {
        NumberedKeys rest = keys.notIn(new NumberedKeys());
        rest.removeIf("", wanted);
        return new Garbage(rest, pins);
    }

    /** Without what {@code other} has under the same key. */
    public Garbage goneFrom(ObjectStore other) {
        NumberedKeys held = new NumberedKeys();
        keys.blockPrefixes().forEach(prefix -> other.forEachUnder(prefix, object -> held.add(object.key())));
        return new Garbage(keys.notIn(held), pins);
    }

    /** Sizes are not kept, so this lists again wherever there is garbage. */
    long bytes(ObjectStore store) {
        return store
                .each(
                        keys.blockPrefixes(),
                        prefix -> store.list(prefix, ObjectStore.KEYS_IN_A_LISTING).stream()
                                .filter(object -> keys.contains(object.key()))
                                .mapToLong(ObjectStore.Listed::size)
                                .sum())
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    boolean isPinned(Archive archive) {
        return !pins.isEmpty()
                && !Collections.disjoint(pins, archive.ledger().read().pins());
    }

    Garbage alsoIn(Garbage other) {
        return new Garbage(keys.alsoIn(other.keys), pins);
    }

    Garbage notIn(Garbage other) {
        return new Garbage(keys.notIn(other.keys), pins);
    }
}
