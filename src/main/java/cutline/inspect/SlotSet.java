package cutline.inspect;

import cutline.chain.Chain;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** A set of slots' keys, at one bit each. A large cluster has millions. */
final class SlotSet {
    private final Map<String, BitSet> byChain = new HashMap<>();

    synchronized void add(String key) {
        chainOf(key).set(numberOf(key));
    }

    synchronized boolean contains(String key) {
        return key.contains(Chain.SLOTS) && chainOf(key).get(numberOf(key));
    }

    synchronized long size() {
        return byChain.values().stream().mapToLong(BitSet::cardinality).sum();
    }

    private BitSet chainOf(String key) {
        return byChain.computeIfAbsent(key.substring(0, key.lastIndexOf('/')), _ -> new BitSet());
    }

    private static int numberOf(String key) {
        return Integer.parseInt(key.substring(key.lastIndexOf('/') + 1));
    }
}
