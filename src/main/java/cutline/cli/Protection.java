package cutline.cli;

import cutline.base.Refused;
import cutline.cli.input.Amounts;
import cutline.control.BackupRules;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Keeps a script that was meant for another cluster from replacing one that {@code init --protect} has named. */
final class Protection {
    @Option(names = "--confirm", paramLabel = "NAME", description = "The name that 'init --protect' gave this cluster.")
    @Nullable
    String confirmed;

    /** A wrong name is refused even where none is needed, as it shows that another cluster was meant. */
    void check(BackupRules rules, boolean isNeeded, String action) {
        String name = rules.protectedAs();
        if (confirmed != null && !ShortName.clean(confirmed).equals(name)) {
            throw new Refused("--confirm names '" + ShortName.clean(confirmed) + "', but this cluster is "
                    + (name == null ? "not protected" : "protected as '" + name + "'")
                    + "; check which cluster you meant");
        }
        if (confirmed == null && name != null && isNeeded) {
            throw new Refused(
                    "this cluster is protected as '" + name + "', so " + action + " takes --confirm with that name");
        }
    }

    /** @param typed what {@code --protect} was given */
    BackupRules applyTo(BackupRules rules, @Nullable String typed) {
        String name =
                typed == null ? rules.protectedAs() : Amounts.isOff(typed) ? null : ShortName.of("--protect", typed);
        // A command that lost its reply runs again, and finds its own change.
        if (typed == null || !Objects.equals(name, rules.protectedAs())) {
            check(rules, typed != null, "changing that");
        }
        return rules.protecting(name);
    }
}
