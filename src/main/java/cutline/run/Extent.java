package cutline.run;

import java.util.ArrayList;
import java.util.List;

/** Blocks of one run that are fetched with one request. */
record Extent(List<Block> blocks) {
    /** Reading through a gap this small costs less than another request. */
    static final int SMALL_GAP_BYTES = 192 << 10;

    static List<Extent> coalesce(List<Block> wanted, int maxBytes) {
        List<Extent> extents = new ArrayList<>();
        int start = 0;
        for (int next = 1; next <= wanted.size(); next++) {
            if (next == wanted.size()
                    || wanted.get(next).offset() - wanted.get(next - 1).end() > SMALL_GAP_BYTES
                    || wanted.get(next).end() - wanted.get(start).offset() > maxBytes) {
                extents.add(new Extent(List.copyOf(wanted.subList(start, next))));
                start = next;
            }
        }
        return extents;
    }

    long offset() {
        return blocks.getFirst().offset();
    }

    int length() {
        return (int) (blocks.getLast().end() - offset());
    }
}
