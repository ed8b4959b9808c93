package cutline.undo;

import cutline.diff.Write;
import org.jspecify.annotations.Nullable;

/**
 * A write, with what the request's filters say of it. They are asked only about writes in the span.
 *
 * @param chosenBefore whether the document matched {@code --where} before it
 * @param damages whether the document matches {@code --bad} after it, and did not before
 * @param author null for a client
 */
record JudgedWrite(
        Write write,
        boolean chosenBefore,
        boolean chosenAfter,
        boolean damages,
        @Nullable UndoState author) {}
