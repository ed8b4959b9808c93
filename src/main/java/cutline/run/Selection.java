package cutline.run;

import java.util.ArrayList;
import java.util.List;

/** The keys that a read wants, and so the runs and blocks that it needs. */
sealed interface Selection {
    boolean overlaps(RunRef run);

    /** In order. */
    List<Block> blocks(RunIndex index);

    boolean contains(Key key);

    /** The place of the first key that is not before {@code key}. Keys may repeat. */
    static int firstNotBefore(List<Key> sorted, Key key) {
        int low = 0;
        int high = sorted.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sorted.get(middle).compareTo(key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    record Range(KeyRange range) implements Selection {
        @Override
        public boolean overlaps(RunRef run) {
            return range.overlaps(run.firstKey(), run.lastKey());
        }

        @Override
        public List<Block> blocks(RunIndex index) {
            if (range.onlyCollection()
                    .filter(collection -> !index.filter().mayContain(Key.first(collection)))
                    .isPresent()) {
                return List.of();
            }
            int count = index.blocks().size();
            int end = range.to() == null ? count : index.blocksBefore(range.to());
            return index.blocks().subList(Math.min(end, index.firstBlockReaching(range.from())), end);
        }

        @Override
        public boolean contains(Key key) {
            return range.contains(key);
        }
    }

    record Keys(List<Key> sorted) implements Selection {
        @Override
        public boolean overlaps(RunRef run) {
            return !within(run).isEmpty();
        }

        @Override
        public List<Block> blocks(RunIndex index) {
            List<Block> blocks = new ArrayList<>();
            int taken = 0;
            for (Key key : within(index.run())) {
                if (index.filter().mayContain(key)) {
                    // A block that ends with the key may be followed by more of its versions.
                    int end = index.blocksBefore(key.next());
                    for (taken = Math.max(taken, index.firstBlockReaching(key)); taken < end; taken++) {
                        blocks.add(index.blocks().get(taken));
                    }
                }
            }
            return blocks;
        }

        @Override
        public boolean contains(Key key) {
            int place = firstNotBefore(sorted, key);
            return place < sorted.size() && sorted.get(place).equals(key);
        }

        private List<Key> within(RunRef run) {
            return sorted.subList(
                    firstNotBefore(sorted, run.firstKey()),
                    firstNotBefore(sorted, run.lastKey().next()));
        }
    }
}
