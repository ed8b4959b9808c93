package cutline.log;

import static cutline.archive.LogClock.TOLERANCE_SECONDS;

import cutline.archive.LogClock;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds where cluster time is not the time of day. Cluster time follows the fastest clock and never goes back, so after
 * one server's clock has been fast, every entry's time is later than its {@code wall}. The entries that the fast clock
 * wrote itself agree with it, and show only as a leap.
 */
final class ClockWatch {
    private final List<Span> wrong = new ArrayList<>();
    private ClusterTime previous;
    private @Nullable Instant wall;
    private @Nullable Span leap;

    /** {@code stored} is what the log's last link says, and {@code after} the last entry in it. */
    ClockWatch(@Nullable LogClock stored, ClusterTime after) {
        this.previous = after;
        this.wall = stored == null ? null : stored.wall();
        this.leap = stored == null ? null : stored.leap();
    }

    void accept(ClusterTime time, RawDocument entry) {
        noteLeap(time);
        previous = time;
        Instant written = Instant.ofEpochMilli(entry.require("wall").longValue());
        if (time.seconds() - written.getEpochSecond() <= TOLERANCE_SECONDS) {
            wall = written;
        } else if (!keepsAnEarlierWall(entry)) {
            wall = written;
            noteWrong(written.getEpochSecond(), time);
        }
    }

    @Nullable
    LogClock reading() {
        return wall == null ? null : new LogClock(wall, leap);
    }

    /** What has been found since the last call. */
    List<Span> takeWrongTimes() {
        List<Span> found = List.copyOf(wrong);
        wrong.clear();
        return found;
    }

    /** The clock that made a leap may run on for a while, so a leap gives way only to a longer one or once outlived. */
    private void noteLeap(ClusterTime time) {
        long step = time.seconds() - previous.seconds();
        if (step > TOLERANCE_SECONDS
                && (leap == null
                        || time.seconds() - leap.to().seconds()
                                > leap.to().seconds() - leap.from().seconds())) {
            leap = new Span(previous, time);
        }
    }

    private void noteWrong(long wallSecond, ClusterTime time) {
        long first = leap != null && wallSecond < leap.to().seconds()
                ? Math.min(wallSecond, leap.from().seconds())
                : wallSecond;
        ClusterTime from = ClusterTime.of(first, 0);
        while (!wrong.isEmpty() && !wrong.getLast().to().isBefore(from)) {
            from = from.min(wrong.removeLast().from());
        }
        wrong.add(new Span(from, ClusterTime.endOfSecond(time.instant())));
    }

    /** A session that moves with its range is logged as no-ops, with the wall times of the writes that they stand for. */
    private static boolean keepsAnEarlierWall(RawDocument entry) {
        return entry.require("op").string().equals("n")
                && (entry.find("lsid") != null || entry.find("fromMigrate") != null);
    }
}
