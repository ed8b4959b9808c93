package cutline.cli;

import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.mongo.Failovers;
import java.util.concurrent.atomic.AtomicBoolean;

/** How a command hands a backup, restore or undo to the agents. */
final class Orders {
    private Orders() {}

    /** After any error but {@link UnknownOutcome}, the operation has not run and never will. */
    static void place(Control control, Operation operation, String what) {
        AtomicBoolean sent = new AtomicBoolean();
        try {
            Failovers.outlast(() -> {
                control.operations().start(operation, what, () -> sent.set(true));
                return operation;
            });
        } catch (Refused conflict) {
            throw conflict;
        } catch (RuntimeException e) {
            throw sent.get() ? new UnknownOutcome(operation.id(), Errors.explain(e)) : e;
        }
    }
}
