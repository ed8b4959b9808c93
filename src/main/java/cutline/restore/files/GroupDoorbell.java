package cutline.restore.files;

import com.google.common.base.Suppliers;
import cutline.base.Clock;
import cutline.control.CachedTable;
import cutline.control.CappedTables;
import cutline.control.Control;
import cutline.mongo.CommandListener;
import cutline.mongo.Member;
import cutline.mongo.MongoCappedTables;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a shard's holder and members wait for each other's {@link FilesRows} without polling the config group. Whoever writes
 * one rings a doorbell on the shard's own primary, and the others read that row again. It only saves time.
 */
public final class GroupDoorbell implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GroupDoorbell.class);
    /** Every restore by files restarts this very primary, and nobody hears the other until the cursor is open again. */
    private static final Duration REOPEN_AFTER = Duration.ofMillis(100);

    private final Member.Place place;
    private final Control hub;
    private final Clock clock;
    private final Runnable onNews;
    private final CachedTable table;
    private final Supplier<CappedTables> bell;
    private volatile @Nullable Thread listener;

    public GroupDoorbell(Member.Place place, Control hub, Clock clock, Runnable onNews) {
        this.place = place;
        this.hub = hub;
        this.clock = clock;
        this.onNews = onNews;
        this.bell = Suppliers.memoize(() -> new MongoCappedTables(place.primary()));
        this.table = new CachedTable(
                hub.table(), clock, id -> listener != null && FilesRows.isOf(place.group(), id), this::ring);
    }

    /** All the control tables. Only between {@link #open} and {@link #close} does it answer from memory, or ring. */
    public Control control() {
        return new Control(table, hub.cappedTables());
    }

    /** It does nothing for the leading group, whose doorbell wakes every agent of the cluster. */
    public synchronized void open() {
        if (listener == null && !place.group().leads()) {
            listener = Thread.startVirtualThread(this::listen);
        }
    }

    /** It may be opened again. */
    @Override
    public synchronized void close() {
        Optional.ofNullable(listener).ifPresent(Thread::interrupt);
        listener = null;
        table.forgetAll();
    }

    /** The writer does not wait, as the shard may have no primary just now. */
    private void ring(String id) {
        Thread.startVirtualThread(() -> bell.get().ring(id));
    }

    private void listen() {
        try {
            bell.get().ring("open"); // A listener that finds no doorbell looks again only after a pause.
            new CommandListener(place.primary(), clock, REOPEN_AFTER)
                    .listen(place.group(), this::mayHaveMissed, this::heard);
        } catch (CancellationException closed) {
            LOG.debug("the group's doorbell is closed", closed);
        }
    }

    private void mayHaveMissed() {
        table.forgetAll();
        onNews.run();
    }

    private void heard(List<String> ids) {
        ids.forEach(table::forget);
        onNews.run();
    }
}
