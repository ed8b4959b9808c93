package cutline.archive;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.store.StoreAddress;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Everything to fold for one group's state at {@code time}. The log's runs may also hold versions at or before
 * {@code from} or after {@code time}; the fold must ignore those.
 *
 * @param compacted null if a backup copied the base
 * @param origins where the sources of the log's {@link Fill}s are
 */
public record Sources(
        RunSet base,
        ClusterTime from,
        RunSet log,
        ClusterTime time,
        @Nullable Compacted compacted,
        Function<Fill, Archive> origins) {
    /** Where a compacted base came from. Both answers may take requests. */
    public interface Compacted {
        /** Whether release 0.1.0 wrote it, whose fold left {@code _id} wherever an update's oplog entry had it. */
        boolean mayHoldWrongIds();

        /** An earlier base and its log up to this one's time, unless they have expired. */
        Optional<Sources> inputs();
    }

    public Sources(RunSet base, ClusterTime from, RunSet log, ClusterTime time) {
        this(base, from, log, time, null, fill -> {
            throw outOfReach(fill);
        });
    }

    public RunSet runs() {
        return base.plus(log);
    }

    /** Only compaction reads the other store that a restore came from. To anyone else a store stands alone. */
    public Sources reaching(Function<StoreAddress, Archive> others) {
        return new Sources(base, from, log, time, compacted, fill -> {
            StoreAddress other = fill.from();
            return other == null ? origins.apply(fill) : others.apply(other);
        });
    }

    static Refused outOfReach(Fill fill) {
        return new Refused(
                Refused.Kind.TIME,
                "the documents that restore " + fill.operation() + " brought from " + fill.from()
                        + " are not in this store for that time; 'cutline list' shows the times that are");
    }

    public boolean mayHoldWrongIds() {
        return compacted != null && compacted.mayHoldWrongIds();
    }
}
