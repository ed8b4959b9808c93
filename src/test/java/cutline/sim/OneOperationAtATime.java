package cutline.sim;

import cutline.control.Operation;
import java.util.LinkedHashSet;
import java.util.Set;

/** Promise 3. An operation gets the lock only after every other one that had it has ended, and a refusal says why. */
final class OneOperationAtATime {
    private final World world;
    private final Set<String> admitted = new LinkedHashSet<>();

    OneOperationAtATime(World world) {
        this.world = world;
    }

    void locked(Operation operation) {
        for (String earlier : admitted) {
            Violation.unless(
                    earlier.equals(operation.id())
                            || world.control.operations().result(earlier).isPresent(),
                    this,
                    "%s got the lock while %s was running",
                    operation.id(),
                    earlier);
        }
        admitted.add(operation.id());
    }

    void refused(String reason) {
        Violation.unless(admitted.stream().anyMatch(reason::contains), this, "a refusal names nothing: %s", reason);
    }

    Set<String> admitted() {
        return admitted;
    }
}
