package cutline.sim;

import cutline.archive.Outcome;
import cutline.control.Result;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Promise 4. Every backup ends, and stays as it ended. It fails only if a majority was lost or it was cancelled. */
final class EndsOnceAndRightly {
    private final World world;
    private final Map<String, Boolean> seenDone = new HashMap<>();

    EndsOnceAndRightly(World world) {
        this.world = world;
    }

    void checkSettled(String backup) {
        Optional<Boolean> stored = world.archive.outcome(backup).map(Outcome::isDone);
        Optional<Boolean> mirrored = world.control.operations().result(backup).map(Result::done);
        boolean awaitsStore = stored.isEmpty()
                && mirrored.equals(Optional.of(false))
                && world.table.get("abandoned-backup/" + backup).isPresent();
        Violation.unless(
                mirrored.isEmpty() || mirrored.equals(stored) || awaitsStore,
                this,
                "%s's result is not its outcome",
                backup);
        stored.ifPresent(done -> seenDone.putIfAbsent(backup, done));
        Violation.unless(
                Optional.ofNullable(seenDone.get(backup)).equals(stored), this, "%s changed its outcome", backup);
    }

    void checkEnded(String backup, boolean mayFail) {
        checkSettled(backup);
        Optional<Result> result = world.control.operations().result(backup);
        Violation.unless(result.isPresent(), this, "%s never ended", backup);
        Violation.unless(
                mayFail || result.orElseThrow().done(),
                this,
                "%s failed with every majority up: %s",
                backup,
                result.orElseThrow().reason());
    }

    /** For a backup whose cut lies past where a group stopped, long enough ago for the watch to have acted. */
    void checkFailed(String backup) {
        Violation.unless(
                world.archive
                        .outcome(backup)
                        .filter(outcome -> !outcome.isDone())
                        .isPresent(),
                this,
                "%s was not marked failed though a group lost its majority",
                backup);
    }
}
