package cutline.archive;

import java.util.List;

/**
 * What compaction has made of a group's log.
 *
 * @param nextLogLink the first link of the log chain whose slice is in no layer
 */
public record Layers(long nextLogLink, List<Layer> layers, List<Base> bases) {
    public static final Layers EMPTY = new Layers(0, List.of(), List.of());
}
