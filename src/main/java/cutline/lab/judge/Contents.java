package cutline.lab.judge;

import java.util.List;
import java.util.Map;

/**
 * One collection or view.
 *
 * @param facts options, indexes, shard key or view definition, by name
 * @param digest of every document's bytes, whatever their order
 * @param order a digest of the order too, for a capped collection; otherwise empty
 * @param witnesses one for each document, to name those that differ; none if there are too many
 */
public record Contents(
        Map<String, String> facts, long count, long bytes, String digest, String order, List<Witness> witnesses) {
    /** A document's hash and, as BSON, the document itself or just its {@code _id}. */
    public record Witness(long hash, byte[] evidence) {}
}
