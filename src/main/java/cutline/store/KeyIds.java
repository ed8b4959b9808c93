package cutline.store;

import cutline.base.Damaged;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The store's own list of the keys that may have written to it. It tells an object whose key id is damaged from one that
 * is under a key which this host lacks. Each id is the name of an empty object, so the list needs no key and cannot rot.
 */
final class KeyIds {
    static final String PREFIX = MarkedStore.MARK + "-key-";

    private final ObjectStore raw;
    private volatile Set<Integer> listed = Set.of();

    KeyIds(ObjectStore raw) {
        this.raw = raw;
    }

    /** Call it before anything is written with one of {@code keys}. It sends no request if it has seen to them already. */
    void add(Keys keys) {
        Set<Integer> ids = keys.ids();
        if (!ids.equals(listed)) {
            Set<String> names = names();
            ids.stream()
                    .map(KeyIds::nameOf)
                    .filter(name -> !names.contains(name))
                    .forEach(name -> raw.putIfAbsent(name, new byte[0]));
            listed = ids;
        }
    }

    /** Has the next {@link #add} look again, as the bucket may have been put back. */
    void doubt() {
        listed = Set.of();
    }

    /**
     * Whether no key with this id has written to the store. The list can be younger than the store, and can have been begun with
     * an outdated key file. So it is believed only by one who holds the key of the newest ledger.
     */
    boolean rulesOut(int id, Keys held) {
        Set<String> names = names();
        return !names.isEmpty() && !names.contains(nameOf(id)) && coversNewestLedger(held);
    }

    private boolean coversNewestLedger(Keys held) {
        return raw.list(Stores.LEDGER, 1).stream()
                .flatMap(newest -> Stream.of(newest.key(), Stores.SPARES + newest.key()))
                .anyMatch(name -> isUnder(held, name));
    }

    private boolean isUnder(Keys held, String name) {
        try {
            return held.ids().contains(new Envelope(name, raw.getRange(name, 0, Envelope.HEAD_BYTES)).keyId());
        } catch (Damaged | MissingObject showsNothing) {
            return false;
        }
    }

    private Set<String> names() {
        return raw.list(PREFIX).stream().map(ObjectStore.Listed::key).collect(Collectors.toSet());
    }

    private static String nameOf(int id) {
        return PREFIX + Integer.toUnsignedString(id);
    }
}
