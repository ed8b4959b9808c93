package cutline.local;

import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.base.ClusterTime;
import cutline.job.Job;
import cutline.past.CatalogSummary;
import cutline.past.ClusterAt;
import cutline.past.Reading;
import cutline.restore.plan.Scope;
import cutline.run.RunReader;
import cutline.store.FreshView;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One time of one store, for work that lasts hours and pins nothing. It gives the same documents throughout, whatever is
 * compacted or erased meanwhile. Threads may share it.
 */
public final class StoredPast {
    private static final RetryPolicy<Object> PAST_OUTAGE = RetryPolicy.builder()
            .handle(StoreUnavailable.class)
            .withDelay(Duration.ofSeconds(2))
            .withMaxAttempts(-1)
            .withMaxDuration(Job.LONGEST_STORE_OUTAGE)
            .build();

    private final StoreAddress address;
    private final Archive archive;
    private final List<Erasure> erasures;
    private final @Nullable CatalogSummary summary;
    private volatile ClusterAt cluster;

    /** Refuses a time that cannot be restored. {@code store} is {@code address}, opened. */
    public StoredPast(StoreAddress address, ObjectStore store, ClusterTime time) {
        this(address, store, time, Scope.EVERYTHING);
    }

    /** For a reader of only {@code scope}, whom the withdrawals of other collections do not concern. */
    public StoredPast(StoreAddress address, ObjectStore store, ClusterTime time, Scope scope) {
        this.address = address;
        this.archive = new Archive(store);
        this.summary = null;
        this.erasures = archive.erasures().from(time);
        this.cluster = Reading.of(store, view -> ClusterAt.of(scope.narrow(view).amidPartialRestores(), time))
                .leavingOut(erasures);
    }

    /** Takes {@code summary}'s word for what existed, and for its time. It leaves no document out. */
    public StoredPast(StoreAddress address, ObjectStore store, CatalogSummary summary) {
        this.address = address;
        this.archive = new Archive(store);
        this.summary = summary;
        this.erasures = List.of();
        this.cluster = readAt(summary.time());
    }

    public ClusterTime time() {
        return cluster.time();
    }

    /** Those that it leaves out. */
    public List<Erasure> erasures() {
        return erasures;
    }

    /** {@code reading} starts again if compaction replaces an object under it, or after an outage of the store. */
    public <T> T read(Function<ClusterAt, T> reading) {
        return Failsafe.with(PAST_OUTAGE).get(() -> FreshView.retrying(() -> reading.apply(cluster), this::refresh));
    }

    /** Later readings take nothing from what earlier ones have read. */
    public void forget() {
        Failsafe.with(PAST_OUTAGE).run(this::refresh);
    }

    /** For a reading that goes on by itself after compaction. */
    ClusterAt afresh() {
        refresh();
        return cluster;
    }

    private void refresh() {
        cluster = readAt(time());
    }

    private ClusterAt readAt(ClusterTime time) {
        return Reading.at(Reading.underWay(archive), time, summary, new RunReader(archive.store()))
                .leavingOut(erasures);
    }

    StoreAddress address() {
        return address;
    }
}
