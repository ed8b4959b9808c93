package cutline.fold;

import cutline.base.ClusterTime;
import cutline.run.Key;
import cutline.run.Version;
import java.util.List;

/**
 * One document as it was at the time folded to.
 *
 * @param position sorts the documents of a capped collection into insertion order
 */
public record Folded(Key key, byte[] bytes, Position position) {

    /** An image holds half of a position. Where order counts, an insert without a body goes before it for the rest. */
    public List<Version> asImage(Key under, ClusterTime time, boolean orderCounts) {
        Version image = new Version(under, time, position.place(), Version.Kind.IMAGE, bytes);
        return orderCounts && position.isLogged() && !position.lacksOrdinal()
                ? List.of(
                        new Version(under, position.time(), position.ordinal(), Version.Kind.INSERT, new byte[0]),
                        image)
                : List.of(image);
    }
}
