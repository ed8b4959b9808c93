package cutline.agent;

import cutline.job.AgentContext;
import cutline.mongo.Seeds;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether the agent's group is in {@code config.shards}. A removed shard keeps its identity, so only that list tells. */
final class ShardMembership implements BooleanSupplier {
    private static final Logger LOG = LoggerFactory.getLogger(ShardMembership.class);
    private static final Duration WHILE_LISTED = Duration.ofSeconds(30);
    private static final Duration WHILE_UNLISTED = Duration.ofSeconds(2);

    private final AgentContext context;
    private final Runnable wake;
    private volatile boolean listed;
    private volatile boolean known;
    private volatile boolean displaced;
    private Duration nextCheck;

    ShardMembership(AgentContext context, Runnable wake) {
        this.context = context;
        this.wake = wake;
        this.nextCheck = context.clock().uptime();
    }

    @Override
    public boolean getAsBoolean() {
        return listed;
    }

    /** Whether the cluster gives this shard's name to other hosts, so that this is a copy of it or its forerunner. */
    boolean isDisplaced() {
        return displaced;
    }

    boolean isKnown() {
        return known;
    }

    synchronized void checkIfDue() {
        if (context.clock().uptime().compareTo(nextCheck) < 0) {
            return;
        }
        List<String> named = context.group().leads() ? List.of() : hostsUnderItsName();
        boolean wasDisplaced = displaced;
        displaced = !named.isEmpty()
                && !named.contains(context.member().host())
                && Collections.disjoint(named, context.member().status().peers());
        if (displaced && !wasDisplaced) {
            LOG.warn(
                    "standing back: the cluster's shard {} is at {}, so this is a copy of it or has been replaced; stop this agent",
                    context.group().shard(),
                    named);
        }
        listed = context.group().leads() || (!named.isEmpty() && !displaced);
        nextCheck = context.clock().uptime().plus(listed ? WHILE_LISTED : WHILE_UNLISTED);
        known = true;
        wake.run();
    }

    /** The shard counts as removed until the next look, so that its log ends the epoch. */
    synchronized void noteRemoval() {
        listed = false;
        nextCheck = context.clock().uptime().plus(WHILE_UNLISTED);
    }

    private List<String> hostsUnderItsName() {
        return context.cluster().shards().stream()
                .filter(shard -> shard.name().equals(context.group().shard())
                        && shard.setName().equals(context.group().name()))
                .flatMap(shard -> Seeds.parse(shard.seeds()).members().stream())
                .toList();
    }
}
