package cutline.undo;

import cutline.diff.Write;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A write, with what the request's filters say of it. {@code --where} is asked only about writes in the span.
 *
 * @param chosenBefore whether the document matched {@code --where} before it
 * @param damages whether the document matches {@code --bad} after it, and did not before
 * @param damageFor the earlier undos in whose span it is, and of whose {@code --bad} the same holds
 * @param duringRestore whether a restore may have made it
 * @param author null for a client
 */
record JudgedWrite(
        Write write,
        boolean chosenBefore,
        boolean chosenAfter,
        boolean damages,
        Set<String> damageFor,
        boolean duringRestore,
        @Nullable UndoState author) {}
