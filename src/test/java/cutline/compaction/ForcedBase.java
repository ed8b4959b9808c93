package cutline.compaction;

import static com.google.common.base.Preconditions.checkState;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Draft;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import java.util.List;

/** Writes a new base as an agent would, whether or not one is due. */
public final class ForcedBase {
    private ForcedBase() {}

    public static Base write(Archive archive, Group group, ClusterTime time) {
        LayersWriter layers = new LayersWriter(archive.layers(group.id()).takeOver(2, "forced"), () -> {});
        Base source = archive.group(group, archive.contents())
                .coverage()
                .baseFor(time)
                .orElseThrow();
        // An empty draft makes the base due.
        LayersWriter.Written nothing = layers.write(List.of(), Cursor.of(List.of()));
        Draft draft = new Draft(List.of(source.manifest()), time, nothing.manifest(), KeyRange.ALL.from());
        layers.commit(state -> state.withBaseDraft(draft), nothing.objects());
        BaseWriter writer = new BaseWriter(
                archive, group, layers, CompactionJob.PIECE_BYTES, CompactionJob.PIECES_AT_ONCE, _ -> archive, _ -> {});
        while (layers.state().bases().isEmpty()) {
            checkState(writer.step(), "no base is due");
        }
        return layers.state().bases().getLast();
    }
}
