package cutline.sim;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.control.Operation;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Promise 3. An operation gets the lock only after every other one that had it has ended, and a refusal says why. A backup that
 * is abandoned while its store is away ends before it has a result.
 */
final class OneOperationAtATime {
    private final World world;
    private final Set<String> admitted = new LinkedHashSet<>();
    private final Set<String> abandoned = new LinkedHashSet<>();
    private final Multimap<String, ClusterTime> cuts = HashMultimap.create();

    OneOperationAtATime(World world) {
        this.world = world;
    }

    void locked(Operation operation) {
        for (String earlier : admitted) {
            if (earlier.equals(operation.id())) {
                continue;
            }
            if (!world.control.operations().hasEnded(earlier)) {
                Violation.unless(
                        world.table.get("abandoned-backup/" + earlier).isPresent(),
                        this,
                        "%s got the lock while %s was running",
                        operation.id(),
                        earlier);
                abandoned.add(earlier);
            }
        }
        abandoned.forEach(this::requireNoLaterCut);
        admitted.add(operation.id());
        if (operation.cut() != null && !abandoned.contains(operation.id())) {
            cuts.put(operation.id(), operation.cut());
        }
    }

    /** For the end of a run, as an outcome can come after the last write to the lock. */
    void checkCuts() {
        admitted.forEach(this::requireNoLaterCut);
    }

    /** Its outcome may still be on its way to the store, but only for a time that it chose under the lock. */
    private void requireNoLaterCut(String backup) {
        world.archive
                .outcome(backup)
                .filter(Outcome::isDone)
                .ifPresent(done -> Violation.unless(
                        cuts.containsEntry(backup, done.time()),
                        this,
                        "%s went on to %s without the lock",
                        backup,
                        done.time()));
    }

    void refused(String reason) {
        Violation.unless(admitted.stream().anyMatch(reason::contains), this, "a refusal names nothing: %s", reason);
    }

    Set<String> admitted() {
        return admitted;
    }
}
