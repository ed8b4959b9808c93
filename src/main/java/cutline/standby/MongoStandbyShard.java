package cutline.standby;

import static java.util.Objects.requireNonNull;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.standby.mirror.Mirror;
import cutline.standby.mirror.MirrorContext;
import cutline.standby.promotion.PromotionPlan;
import cutline.standby.promotion.ShardPromotion;
import cutline.standby.protocol.ShardReport;
import cutline.standby.protocol.StandbyShard;
import cutline.standby.protocol.StandbyState;
import org.jspecify.annotations.Nullable;

/** The real {@link StandbyShard}. */
final class MongoStandbyShard implements StandbyShard, AutoCloseable {
    private final MirrorContext context;
    private @Nullable Mirror opened;
    private @Nullable ShardPromotion latest;

    MongoStandbyShard(MirrorContext context) {
        this.context = context;
    }

    @Override
    public void takeOver(StandbyState state) {
        opened = Mirror.takeOver(context, state.since());
    }

    @Override
    public ShardReport.Stand follow(Group source, ClusterTime horizon, boolean leap) {
        latest = null;
        return mirror().follow(source, horizon, leap);
    }

    @Override
    public ShardReport.Stand rest() {
        return mirror().rest();
    }

    @Override
    public void startOver() {
        mirror().discard();
    }

    @Override
    public void prepare(StandbyState state) {
        promotion(state).prepare(state);
    }

    @Override
    public void name(StandbyState state) {
        promotion(state).name(state);
    }

    @Override
    public void prove(StandbyState state) {
        promotion(state).prove(state);
    }

    @Override
    public void discard() {
        mirror().discard();
    }

    @Override
    public void close() {
        if (opened != null) {
            opened.close();
        }
    }

    private Mirror mirror() {
        return requireNonNull(opened);
    }

    private ShardPromotion promotion(StandbyState state) {
        if (latest == null || !latest.promotion().equals(state.promotion())) {
            PromotionPlan plan =
                    context.heldLease().waiting(() -> PromotionPlan.shared(context.hosts(), context.source(), state));
            latest = new ShardPromotion(context, mirror(), state.promotion(), plan.desired());
        }
        return latest;
    }
}
