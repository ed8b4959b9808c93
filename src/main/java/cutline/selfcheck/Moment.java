package cutline.selfcheck;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Manifest;
import cutline.archive.Sources;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.past.GroupAt;
import cutline.run.Key;
import cutline.run.RunReader;
import java.time.Duration;
import java.util.Optional;
import java.util.PriorityQueue;

/** A group as the store has it at a time that is recent enough for a snapshot read. */
record Moment(Archive archive, GroupView view, RunReader reader, Base base, Sources sources, GroupAt state) {
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final int MOST_OVERLAPPING_PAGES = 4;

    /** At the end of its log. Empty unless the log is running and has an image. */
    static Optional<Moment> newest(Archive archive, Group group) {
        GroupView view = archive.group(group, archive.contents());
        return view.log()
                .openEpoch()
                .flatMap(epoch -> at(archive, view, new RunReader(archive.store()), epoch.settled()));
    }

    ClusterTime time() {
        return sources.time();
    }

    Optional<Moment> earlier(ClusterTime time) {
        return at(archive, view, reader, time);
    }

    /**
     * Waits for the log to go on from where it is now, with the same image. That also proves that the members which were
     * just read have the log's history, and not that of older disks. Empty if it does not go on.
     */
    Optional<Moment> later(Clock clock) {
        ClusterTime now = settled();
        Duration start = clock.uptime();
        while (!settled().isAfter(now)) {
            if (clock.since(start).compareTo(PATIENCE) > 0) {
                return Optional.empty();
            }
            clock.sleep(POLL);
        }
        return newest(archive, view.group()).filter(later -> later.base.epoch() == base.epoch());
    }

    /**
     * Whether the image is a large copy in storage order, which compaction has yet to sort. Finding one document in that
     * would open thousands of runs.
     */
    boolean awaitsSorting() {
        PriorityQueue<Key> openPages = new PriorityQueue<>();
        for (Manifest.Page page : new Manifest(archive.store(), base.manifest()).pages()) {
            while (!openPages.isEmpty() && openPages.peek().compareTo(page.firstKey()) < 0) {
                openPages.remove();
            }
            openPages.add(page.lastKey());
            if (openPages.size() > MOST_OVERLAPPING_PAGES) {
                return true;
            }
        }
        return false;
    }

    /** The first time that rests on the same copy from the database as this one. */
    ClusterTime lastCopy() {
        Epoch epoch = view.coverage().epochAt(time()).orElseThrow();
        return view.coverage().basesIn(epoch).stream()
                .filter(copy -> !view.isCompacted(copy) && !copy.time().isAfter(time()))
                .map(Base::time)
                .reduce(epoch.start().max(view.lineOf(base)), ClusterTime::max);
    }

    private ClusterTime settled() {
        return archive.log(view.group().id()).tail().state().settled();
    }

    static Optional<Moment> at(Archive archive, GroupView view, RunReader reader, ClusterTime time) {
        return view.coverage().baseFor(time).map(base -> {
            Sources sources = view.sourcesAt(time);
            return new Moment(archive, view, reader, base, sources, new GroupAt(reader, sources));
        });
    }
}
