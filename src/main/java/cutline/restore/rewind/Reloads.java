package cutline.restore.rewind;

import cutline.diff.CollectionPair;
import cutline.mongo.Rejected;
import cutline.restore.protocol.TaskRun;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The collections that one shard could not rewind in place after all. Its next survey reports them as unfit, and the
 * leader loads them. They are kept in the group's lease, so a successor knows them too. Any thread may use it.
 */
public final class Reloads {
    private final TaskRun notes;

    public record Saved(List<UUID> collections) {}

    Reloads(TaskRun taskRun) {
        this.notes = taskRun.forTask("reloads");
    }

    /** Runs {@code step} unless the collection has been given up, and gives it up if the server refuses the step. */
    void attempt(CollectionPair collection, Runnable step) {
        if (all().contains(collection.uuid())) {
            return;
        }
        try {
            step.run();
        } catch (Rejected rejected) {
            add(collection, String.valueOf(rejected.getMessage()));
        }
    }

    synchronized void add(CollectionPair collection, String reason) {
        List<UUID> known = all();
        if (!known.contains(collection.uuid())) {
            notes.save(new Saved(
                    Stream.concat(known.stream(), Stream.of(collection.uuid())).toList()));
            notes.heldLease().post("loading " + collection.name().visible() + " instead of rewinding it: " + reason);
        }
    }

    List<UUID> all() {
        return notes.saved(Saved.class).map(Saved::collections).orElse(List.of());
    }
}
