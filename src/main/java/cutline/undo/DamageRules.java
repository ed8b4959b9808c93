package cutline.undo;

import cutline.archive.DirtySpan;
import cutline.mongo.FilterJudge;
import cutline.past.ErasedDocuments;
import cutline.undo.merge.FieldSelection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request made ready to tell damage from other writes.
 *
 * @param earlierBad the {@code --bad} of each earlier undo that had one
 * @param restores when restores were changing the cluster, apart from those of single documents
 */
record DamageRules(
        UndoRequest request,
        FieldSelection fields,
        @Nullable FilterJudge where,
        @Nullable FilterJudge bad,
        EarlierUndos earlier,
        Map<UndoState, FilterJudge> earlierBad,
        List<DirtySpan> restores,
        ErasedDocuments erased,
        @Nullable Buckets buckets) {}
