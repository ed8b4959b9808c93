package cutline.standby;

import cutline.archive.Archive;
import cutline.control.FailedAttempts;
import cutline.control.Operation;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.mongo.Endpoint;
import cutline.restore.fence.Hosts;
import cutline.restore.route.MongoTarget;
import cutline.standby.mirror.MirrorContext;
import cutline.standby.protocol.Follower;
import cutline.standby.protocol.StandbyLeader;
import cutline.standby.protocol.StandbyRequest;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

/** A standby's two jobs. The leader has a lease of its own, since the leading group may hold data too. */
public record StandbyJobs(AgentContext context, Operation operation) {
    public Job leader() {
        return heldLease -> {
            Hosts hosts = hosts(heldLease);
            new StandbyLeader(
                            operation.id(),
                            heldLease,
                            new MongoStandbySite(hosts, source(), context.clock()),
                            new MongoTarget(hosts))
                    .run();
        };
    }

    /** Each group's. */
    public Job follower() {
        return new Job() {
            @Override
            public void run(HeldLease heldLease) {
                Follower follower = new Follower(heldLease);
                Endpoint primary = new Endpoint(context.place().primary(), heldLease::progressed);
                MirrorContext shard = new MirrorContext(
                        hosts(heldLease), primary, source(), heldLease, context.clock(), follower::meanwhile);
                try (MongoStandbyShard opened = new MongoStandbyShard(shard)) {
                    follower.run(opened);
                }
            }

            /** Giving up would lose the copies. {@code status} shows what keeps failing. */
            @Override
            public Duration patienceWith(FailedAttempts attempts) {
                return ChronoUnit.CENTURIES.getDuration();
            }
        };
    }

    private Hosts hosts(HeldLease heldLease) {
        return new Hosts(
                context.cluster(),
                request().routers(),
                heldLease::progressed,
                () -> Follower.requireCurrent(context.control(), operation.id(), heldLease));
    }

    private Archive source() {
        return context.archive(request().from());
    }

    private StandbyRequest request() {
        return operation.requestAs(StandbyRequest.class);
    }
}
