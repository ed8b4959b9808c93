package cutline.sim;

import cutline.archive.LogPosition;
import cutline.base.ClusterTime;
import cutline.owner.LeadingGroup;
import cutline.owner.Lineage;
import java.util.List;

/** The world's config group, as the test of a store's owner sees it. */
record FakeLeadingGroup(World world) implements LeadingGroup {
    @Override
    public Identity identity() {
        // As the holders of its log are named.
        return new Identity(
                world.config().group.id(), List.of(world.context + "-config0#0", world.context + "-config1#0"));
    }

    @Override
    public Lineage lineageOf(LogPosition entry) {
        return world.config().lineageOf(entry);
    }

    @Override
    public long term() {
        throw new UnsupportedOperationException("simulated agents have no site");
    }

    @Override
    public ClusterTime advance() {
        return world.config().tick(ClusterTime.MIN);
    }
}
