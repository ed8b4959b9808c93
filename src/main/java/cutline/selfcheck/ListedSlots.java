package cutline.selfcheck;

import cutline.chain.Chain;
import cutline.run.RunRef;
import cutline.store.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tells from listings which runs are gone or cut short. It lists a thousand consecutive slots at a time, which is one
 * request, and keeps four bytes for each. The runs must have been stored before it was made.
 */
final class ListedSlots {
    private static final int DIGITS_IN_A_LISTING = 3;
    private static final int SLOTS_IN_A_LISTING = 1000;

    private final ObjectStore store;
    private final Map<String, int[]> sizes = new HashMap<>();

    ListedSlots(ObjectStore store) {
        this.store = store;
    }

    /** Also those that are no slot, such as the stand-in for a lost link. Encryption only makes an object longer. */
    List<RunRef> absent(List<RunRef> runs) {
        List<String> unlisted = runs.stream()
                .filter(ListedSlots::isSlot)
                .map(run -> prefixOf(run.object()))
                .distinct()
                .filter(prefix -> !sizes.containsKey(prefix))
                .toList();
        List<int[]> listed = store.each(unlisted, this::list);
        for (int i = 0; i < unlisted.size(); i++) {
            sizes.put(unlisted.get(i), listed.get(i));
        }
        return runs.stream()
                .filter(run -> !isSlot(run) || sizeOf(run.object()) < run.storedBytes())
                .toList();
    }

    private int sizeOf(String key) {
        return Objects.requireNonNull(sizes.get(prefixOf(key)))[placeOf(key)];
    }

    private int[] list(String prefix) {
        int[] found = new int[SLOTS_IN_A_LISTING];
        for (ObjectStore.Listed object : store.list(prefix)) {
            if (object.key().substring(prefix.length()).matches("\\d{" + DIGITS_IN_A_LISTING + "}")) {
                found[placeOf(object.key())] = (int) Math.min(Integer.MAX_VALUE, object.size());
            }
        }
        return found;
    }

    private static boolean isSlot(RunRef run) {
        return run.object().contains(Chain.SLOTS);
    }

    private static String prefixOf(String key) {
        return key.substring(0, key.length() - DIGITS_IN_A_LISTING);
    }

    private static int placeOf(String key) {
        return Integer.parseInt(key.substring(key.length() - DIGITS_IN_A_LISTING));
    }
}
