package cutline.owner;

import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The small objects by which one run of {@code copy} takes a copy from one state to the next. They are stored together before
 * the first is put in its place, so that anyone can finish what the run began.
 */
public record Publication(List<Write> writes) {
    private static final int PAGE_BYTES = 16 << 20;

    /**
     * Stages follow one another. Within one, lanes go side by side, each in its own order.
     *
     * @param bytes null to delete the object
     */
    public record Write(int stage, String lane, String key, byte @Nullable [] bytes) {}

    /** Parts that each fit into a stored document. */
    List<Publication> pages() {
        List<Publication> pages = new ArrayList<>();
        int first = 0;
        long bytes = 0;
        for (int next = 1; next <= writes.size(); next++) {
            Write write = writes.get(next - 1);
            bytes += write.key().length() + (write.bytes() == null ? 0 : write.bytes().length);
            if (bytes > PAGE_BYTES || next == writes.size()) {
                pages.add(new Publication(writes.subList(first, next)));
                first = next;
                bytes = 0;
            }
        }
        return pages;
    }

    /** It may be repeated, however late. If a key holds something else, it stops there and returns that key. */
    Optional<String> applyTo(ObjectStore copy) {
        SortedMap<Integer, Map<String, List<Write>>> stages = writes.stream()
                .collect(Collectors.groupingBy(Write::stage, TreeMap::new, Collectors.groupingBy(Write::lane)));
        for (Map<String, List<Write>> lanes : stages.values()) {
            Optional<String> taken = copy.each(lanes.values(), lane -> apply(lane, copy)).stream()
                    .flatMap(Optional::stream)
                    .findFirst();
            if (taken.isPresent()) {
                return taken;
            }
        }
        return Optional.empty();
    }

    private static Optional<String> apply(List<Write> lane, ObjectStore copy) {
        for (Write write : lane) {
            if (write.bytes() == null) {
                copy.delete(write.key());
            } else if (!copy.create(write.key(), write.bytes())) {
                return Optional.of(write.key());
            }
        }
        return Optional.empty();
    }
}
