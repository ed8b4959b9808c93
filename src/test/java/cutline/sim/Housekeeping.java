package cutline.sim;

import cutline.archive.Group;
import cutline.compaction.BaseWriter;
import cutline.compaction.LayerMerger;
import cutline.compaction.LayersWriter;
import cutline.compaction.Tiers;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.retention.Retention;
import java.time.Duration;

/** The real compaction and retention steps, taken in turn on one thread. */
record Housekeeping(Group group, SimProcess process) implements Job {
    static final Duration RETAIN = Duration.ofSeconds(25);
    private static final long PIECE_BYTES = 200;
    private static final Duration REST = Duration.ofSeconds(3);

    @Override
    public void run(HeldLease heldLease) {
        LayersWriter writer =
                new LayersWriter(heldLease.takeOver(process.archive.layers(group.id())), heldLease::progressed);
        LayerMerger merger = new LayerMerger(process.archive, group.id(), writer, PIECE_BYTES);
        BaseWriter bases = new BaseWriter(process.archive, group, writer, PIECE_BYTES);
        Retention retention = new Retention(process.archive, group);
        while (true) {
            merger.step(Tiers.of(RETAIN));
            bases.step();
            retention.round(RETAIN);
            heldLease.pause(REST);
        }
    }
}
