package cutline.agent;

import cutline.base.Clock;
import cutline.control.LiveAgents;
import cutline.job.Job;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Gives a group whose agents alone are shut out of the store, as by an expired token, as long as any outage of the store gets. */
final class StoreWaits {
    /** A group is asked about every few seconds, but only while its log stands still. */
    private static final Duration ENDED_AFTER = Duration.ofMinutes(2);

    private record Wait(Duration began, Duration lastSeen) {}

    private final Clock clock;
    private final Map<String, Wait> waits = new ConcurrentHashMap<>();

    StoreWaits(Clock clock) {
        this.clock = clock;
    }

    /** Why none of the group's {@code agents} works, unless one does, or the group may wait. */
    Optional<String> unexcused(String group, LiveAgents agents, Optional<StoreAddress> store) {
        Optional<String> trouble = agents.whyNoneWorks();
        if (trouble.isEmpty() || store.filter(agents::anyIsShutOutOf).isEmpty()) {
            waits.remove(group);
            return trouble;
        }
        Wait before = waits.get(group);
        Duration began = before == null || clock.since(before.lastSeen()).compareTo(ENDED_AFTER) > 0
                ? clock.uptime()
                : before.began();
        waits.put(group, new Wait(began, clock.uptime()));
        return trouble.filter(_ -> clock.since(began).compareTo(Job.LONGEST_STORE_OUTAGE) >= 0);
    }

    void clear() {
        waits.clear();
    }
}
