package cutline.restore.plan;

import cutline.base.Refused;
import cutline.past.Name;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * No restore can bring back a collection with Queryable Encryption, and its queries would miss documents if its state
 * collections went back alone. Their names do not prove whose they are, so they go back only with all of their database.
 */
public final class EncryptionState {
    private EncryptionState() {}

    /**
     * A scope spares them by itself. This lists those that exist, for the plan and the result.
     *
     * @param present the names in the backup and on the target. It is not asked if the scope leaves nothing out
     */
    public static Scope spare(Scope scope, Supplier<Set<String>> present) {
        if (scope.as() != null) {
            return scope;
        }
        apartFromItsDatabase(scope.named(), scope).findFirst().ifPresent(name -> {
            throw new Refused(name + " belongs to Queryable Encryption, whose queries would miss documents if it went"
                    + " back alone; restore it under another name with --as");
        });
        if (scope.choice() == null && scope.except().isEmpty()) {
            return scope;
        }
        List<String> except = Stream.concat(scope.except().stream(), apartFromItsDatabase(present.get(), scope))
                .sorted()
                .toList();
        return new Scope(scope.only(), null, except, scope.choice());
    }

    private static Stream<String> apartFromItsDatabase(Collection<String> entries, Scope scope) {
        return entries.stream()
                .filter(entry -> !Scope.namesDatabase(entry))
                .map(Name::parse)
                .filter(scope::sparesAsEncryptionState)
                .map(Name::toString);
    }
}
