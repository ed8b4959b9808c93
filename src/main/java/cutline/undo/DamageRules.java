package cutline.undo;

import cutline.mongo.FilterJudge;
import cutline.run.Key;
import cutline.undo.merge.FieldSelection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A request made ready to tell damage from other writes. */
record DamageRules(
        UndoRequest request,
        FieldSelection fields,
        @Nullable FilterJudge where,
        @Nullable FilterJudge bad,
        EarlierUndos earlier,
        Predicate<Key> isErased) {}
