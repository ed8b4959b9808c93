package cutline.log;

import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.archive.Pin;
import cutline.base.Refused;
import cutline.control.ControlSnapshot;
import cutline.control.Operation;
import cutline.run.Version;
import java.util.function.Supplier;

/**
 * Keeps the source of each {@link Fill} that one group's log is about to store, and so asks for the base after it. The restore's
 * leader does that too, but in the store of its day: the log may be going into a copy, or into a bucket that was put back.
 */
record FillSources(Archive archive, Group group, Supplier<ControlSnapshot> control) {
    void accept(Version version) {
        Fill.Logged.of(version).filter(logged -> logged.fill().from() == null).ifPresent(this::keep);
    }

    private void keep(Fill.Logged logged) {
        Fill fill = logged.fill();
        if (isLeftToLeader(fill.operation())) {
            return;
        }
        AwaitedBase awaited = new AwaitedBase(fill.operation(), AwaitedBase.Kind.SOURCE, group.id(), fill.time());
        try {
            archive.ledger().pin(awaited.name(), fill.time());
        } catch (Refused expired) {
            awaited.giveUp(archive, logged.at(), String.valueOf(expired.getMessage()));
        }
    }

    /** The leader pins for all groups at once, where a hundred holders would queue for the ledger. */
    private boolean isLeftToLeader(String operation) {
        Operation running = control.get().operation();
        return running != null
                && running.id().equals(operation)
                && archive.ledger().read().pins().stream().map(Pin::operation).anyMatch(operation::equals);
    }
}
