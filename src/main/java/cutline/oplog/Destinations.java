package cutline.oplog;

import cutline.base.ClusterTime;
import java.util.UUID;
import java.util.function.Predicate;

/** Tells what becomes of the server's {@linkplain Namespaces#isWorking working collections}, which their names do not. */
public interface Destinations {
    Destinations UNKNOWN = (_, _, _, _) -> false;

    /**
     * Whether it ends under one of {@code names}, or is dropped as it is. True too if that cannot be told of a {@code $out} or a
     * rename, since the log goes back for what it has left out of one that is kept.
     *
     * @param time one at which it had this name
     */
    boolean endsAmong(Predicate<String> names, String namespace, UUID collection, ClusterTime time);
}
