package cutline.archive;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Everything to fold for one group's state at {@code time}. The log's runs may also hold versions at or before
 * {@code from} or after {@code time}; the fold must ignore those.
 *
 * @param earlierLog what is left of the log that was compacted into the base; it is not folded
 * @param compacted null if a backup copied the base
 * @param origins where the sources of the log's {@link Fill}s are
 */
public record Sources(
        RunSet base,
        ClusterTime from,
        RunSet log,
        ClusterTime time,
        RunSet earlierLog,
        @Nullable Compacted compacted,
        Function<Fill, Archive> origins) {
    /** Where a compacted base came from. Both answers may take requests. */
    public interface Compacted {
        /** Whether release 0.1.0 wrote it, whose fold left {@code _id} wherever an update's oplog entry had it. */
        boolean mayHoldWrongIds();

        /** An earlier base and its log up to this one's time, unless they have expired. */
        Optional<Sources> inputs();
    }

    public Sources(RunSet base, ClusterTime from, RunSet log, ClusterTime time, RunSet earlierLog) {
        this(base, from, log, time, earlierLog, null, fill -> {
            throw outOfReach(fill);
        });
    }

    public RunSet runs() {
        return base.plus(log);
    }

    /** What is left once the log before the base has expired. */
    public Sources withoutEarlierLog() {
        return new Sources(base, from, log, time, RunSet.of(List.of()), compacted, origins);
    }

    /** Only compaction reads the other store that a restore came from. To anyone else a store stands alone. */
    public Sources reaching(Function<StoreAddress, Archive> others) {
        return new Sources(base, from, log, time, earlierLog, compacted, fill -> {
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
