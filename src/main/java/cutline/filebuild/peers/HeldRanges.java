package cutline.filebuild.peers;

import cutline.base.Clock;
import cutline.base.Parallel;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The ranges that this build owns, each kept from when the first build asks for it until the last has.
 *
 * <p>When they fill their memory, a build that is ahead waits for those that follow it. Otherwise builds would drift
 * apart, and never share again. That costs little, since a restore waits for its slowest member anyway. A build follows
 * for as long as it keeps asking for ranges that another asked for first, so one that is dead, or far behind, holds up
 * the others only for {@link #PATIENCE}.
 */
final class HeldRanges implements RangeOwner {
    static final Duration PATIENCE = Duration.ofSeconds(4);

    /** So that a waiter notices when patience ends. */
    private static final Duration LOOK_EVERY = Duration.ofMillis(50);

    private record Held(String firstAsker, Duration since, Future<byte[]> bytes, Set<String> notTakenBy) {}

    /** @param reached when the range that it last asked for was first asked for */
    private record Follower(Duration askedAt, Duration reached) {}

    private final ObjectStore store;
    private final long mostBytes;
    private final Clock clock;
    private final Map<String, Follower> followers = new HashMap<>();
    /** When another last asked for a range that this build had asked for first. */
    private final Map<String, Duration> followedAt = new HashMap<>();
    /** Oldest first. */
    private final Map<StoredRange, Held> held = new LinkedHashMap<>();

    private long heldBytes;

    HeldRanges(ObjectStore store, List<String> builds, long mostBytes, Clock clock) {
        this.store = store;
        this.mostBytes = mostBytes;
        this.clock = clock;
        builds.forEach(build -> followers.put(build, new Follower(clock.uptime(), clock.uptime())));
        builds.forEach(build -> followedAt.put(build, clock.uptime()));
    }

    @Override
    public Answer ask(String asker, StoredRange range) {
        long deadline = System.nanoTime() + ANSWER_WITHIN.toNanos();
        try {
            Held found;
            synchronized (this) {
                while (!held.containsKey(range) && !makeRoomFor(range)) {
                    if (isAwaited(asker, held.values().iterator().next())) {
                        // It is the one behind, and must not wait for itself.
                        return Withheld.ASK_THE_STORE;
                    }
                    if (System.nanoTime() - deadline > 0) {
                        return Withheld.ASK_AGAIN;
                    }
                    wait(LOOK_EVERY.toMillis());
                }
                found = hold(asker, range);
            }
            return deliver(asker, range, found, deadline);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }

    private Held hold(String asker, StoredRange range) {
        Held found = held.get(range);
        if (found == null) {
            Future<byte[]> bytes = store.ahead(() -> store.getRange(range.object(), range.offset(), range.length()));
            found = new Held(asker, clock.uptime(), bytes, new HashSet<>(followers.keySet()));
            held.put(range, found);
            heldBytes += range.length();
            notifyAll();
        } else if (!found.firstAsker.equals(asker)) {
            followers.put(asker, new Follower(clock.uptime(), found.since));
            followedAt.put(found.firstAsker, clock.uptime());
        }
        return found;
    }

    private Answer deliver(String asker, StoredRange range, Held found, long deadline) throws InterruptedException {
        try {
            byte[] bytes = found.bytes.get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
            synchronized (this) {
                found.notTakenBy.remove(asker);
                if (found.notTakenBy.isEmpty()) {
                    release(range, found);
                }
            }
            return new Delivered(bytes);
        } catch (TimeoutException _) {
            return Withheld.ASK_AGAIN;
        } catch (ExecutionException _) {
            release(range, found);
            return Withheld.ASK_THE_STORE;
        }
    }

    private synchronized void release(StoredRange range, Held found) {
        if (held.remove(range, found)) {
            heldBytes -= range.length();
            notifyAll();
        }
    }

    /** Lets go of the oldest ranges that nobody is expected to ask for. A single range always fits. */
    private boolean makeRoomFor(StoredRange range) {
        Iterator<Map.Entry<StoredRange, Held>> oldest = held.entrySet().iterator();
        while (heldBytes + range.length() > mostBytes && oldest.hasNext()) {
            Map.Entry<StoredRange, Held> next = oldest.next();
            Held candidate = next.getValue();
            if (candidate.bytes.isDone()
                    && candidate.notTakenBy.stream().noneMatch(build -> isAwaited(build, candidate))) {
                heldBytes -= next.getKey().length();
                oldest.remove();
            }
        }
        return held.isEmpty() || heldBytes + range.length() <= mostBytes;
    }

    /**
     * Nobody is awaited for the ranges of a build that nobody follows, such as one that is far behind. And a follower that
     * has gone well past a range without asking for it reads other ranges there.
     */
    private boolean isAwaited(String build, Held range) {
        Follower follower = followers.get(build);
        Duration followed = followedAt.get(range.firstAsker);
        return follower != null
                && followed != null
                && clock.since(followed).compareTo(PATIENCE) < 0
                && range.bytes.isDone()
                && range.notTakenBy.contains(build)
                && clock.since(follower.askedAt).compareTo(PATIENCE) < 0
                && follower.reached.minus(range.since).compareTo(PATIENCE) < 0;
    }
}
