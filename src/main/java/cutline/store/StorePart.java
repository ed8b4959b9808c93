package cutline.store;

import com.google.common.base.Splitter;
import cutline.store.ForwardingStore.Verb;
import java.util.List;

/** The calls that queue behind each other. Stores throttle by prefix, and busy images must not hold up the log. */
record StorePart(Verb verb, List<String> folders) {
    /** As in {@code groups/GROUP/log}. */
    private static final int FOLDERS = 3;

    static StorePart of(Verb verb, String key) {
        List<String> path = Splitter.on('/').limit(FOLDERS + 1).splitToList(key);
        return new StorePart(verb, path.subList(0, path.size() - 1));
    }
}
