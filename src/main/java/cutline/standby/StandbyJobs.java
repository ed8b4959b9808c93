package cutline.standby;

import cutline.archive.Archive;
import cutline.control.FailedAttempts;
import cutline.control.Operation;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.mongo.Endpoint;
import cutline.restore.fence.ConfigReadWatch;
import cutline.restore.fence.Hosts;
import cutline.restore.route.MongoTarget;
import cutline.standby.mirror.MirrorContext;
import cutline.standby.protocol.Follower;
import cutline.standby.protocol.StandbyLeader;
import cutline.standby.protocol.StandbyRequest;
import cutline.standby.protocol.StandbyState;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A standby's two jobs. The leader has a lease of its own, since the leading group may hold data too. */
public record StandbyJobs(AgentContext context, Operation operation) {
    public Job leader() {
        return job((heldLease, hosts) -> {
            StoreAddress movedTo = movedTo();
            List<StoreAddress> followed = Stream.concat(Stream.of(request().from()), Stream.ofNullable(movedTo))
                    .toList();
            new StandbyLeader(
                            operation.id(),
                            heldLease,
                            new MongoStandbySite(hosts, source(movedTo), followed, context.clock()),
                            new MongoTarget(hosts))
                    .run(movedTo);
        });
    }

    /** Each group's. */
    public Job follower() {
        return job((heldLease, hosts) -> {
            Follower follower = new Follower(heldLease);
            StoreAddress movedTo = movedTo();
            Endpoint primary = new Endpoint(context.place().primary(), heldLease::progressed);
            MirrorContext shard =
                    new MirrorContext(hosts, primary, source(movedTo), heldLease, context.clock(), follower::meanwhile);
            try (MongoStandbyShard opened = new MongoStandbyShard(shard)) {
                follower.run(opened, movedTo);
            }
        });
    }

    private Job job(BiConsumer<HeldLease, Hosts> work) {
        return new Patient(heldLease -> {
            Hosts hosts = hosts(heldLease);
            CountDownLatch ended = new CountDownLatch(1);
            if (hosts.isSharded()) {
                Thread.startVirtualThread(() -> new ConfigReadWatch(context, hosts, heldLease).until(ended));
            }
            try {
                work.accept(heldLease, hosts);
            } finally {
                ended.countDown();
            }
        });
    }

    /** Giving up would lose the copies. Status shows what keeps failing. */
    private record Patient(Job job) implements Job {
        @Override
        public void run(HeldLease heldLease) {
            job.run(heldLease);
        }

        @Override
        public Duration patienceWith(FailedAttempts attempts) {
            return ChronoUnit.CENTURIES.getDuration();
        }
    }

    private Hosts hosts(HeldLease heldLease) {
        return new Hosts(
                context.cluster(),
                request().routers(),
                heldLease::progressed,
                () -> Follower.requireCurrent(context.control(), operation.id(), heldLease));
    }

    private @Nullable StoreAddress movedTo() {
        return StandbyState.of(context.control(), operation.id())
                .map(StandbyState::movedTo)
                .orElse(null);
    }

    private Archive source(@Nullable StoreAddress movedTo) {
        return context.archive(movedTo != null ? movedTo : request().from());
    }

    private StandbyRequest request() {
        return operation.requestAs(StandbyRequest.class);
    }
}
