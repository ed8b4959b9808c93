package cutline.agent;

import cutline.job.Site;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Whether the agent's group is in {@code config.shards}. A removed shard keeps its identity, so only that list tells. */
final class Enrolment implements BooleanSupplier {
    private static final Duration WHILE_LISTED = Duration.ofSeconds(30);
    private static final Duration WHILE_UNLISTED = Duration.ofSeconds(2);

    private final Site site;
    private final Runnable wake;
    private volatile boolean listed;
    private volatile boolean known;
    private Duration nextCheck;

    Enrolment(Site site, Runnable wake) {
        this.site = site;
        this.wake = wake;
        this.nextCheck = site.clock().uptime();
    }

    @Override
    public boolean getAsBoolean() {
        return listed;
    }

    boolean isKnown() {
        return known;
    }

    void checkIfDue() {
        if (site.clock().uptime().compareTo(nextCheck) < 0) {
            return;
        }
        listed = site.group().leads()
                || site.cluster().shards().stream()
                        .anyMatch(shard -> shard.name().equals(site.group().shard())
                                && shard.setName().equals(site.group().name()));
        nextCheck = site.clock().uptime().plus(listed ? WHILE_LISTED : WHILE_UNLISTED);
        known = true;
        wake.run();
    }
}
