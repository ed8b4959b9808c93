package cutline.restore.plan;

import cutline.base.Refused;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A scope as the operator gave it, with patterns or exceptions.
 *
 * @param only none means everything
 */
public record NameChoice(NamePatterns only, NamePatterns except) {
    /**
     * The scope among {@code present}, which has the databases and collections of the backup and of the target. It is
     * always a partial one, so that what is left out keeps its clients. It also covers any match that they create later.
     */
    public Scope among(Set<String> present, @Nullable String as) {
        Set<String> chosen = new TreeSet<>(only.names());
        present.stream().filter(entry -> only.isEmpty() || only.choose(entry)).forEach(chosen::add);
        List<String> entries = chosen.stream()
                .filter(entry -> Scope.namesDatabase(entry) || !chosen.contains(Scope.db(entry)))
                .filter(entry -> !except.choose(entry))
                .toList();
        if (entries.isEmpty()) {
            throw new Refused("--except leaves nothing to restore");
        }
        return new Scope(entries, as, List.of(), this);
    }

    public boolean chooses(String entry) {
        return (only.isEmpty() || only.choose(entry)) && !except.choose(entry);
    }

    /** Whether {@link #only} chooses it. What the server keeps for itself goes only with its whole database. */
    boolean asksFor(Name name) {
        boolean hasOwnName = name.ordinary() || name.collection().equals(DesiredState.SCRIPTS);
        return only.isEmpty() || only.choose(hasOwnName ? name.visible().toString() : name.db());
    }

    /** Whether it could choose a name in {@code entry} that nobody has spelled out. */
    boolean mayMatchIn(String entry) {
        return Namespaces.isUserDatabase(Scope.db(entry))
                && !except.choose(entry)
                && (only.isEmpty() || only.patterns().stream().anyMatch(each -> NamePatterns.mayChooseIn(each, entry)));
    }

    @Override
    public String toString() {
        return (only.isEmpty() ? "the cluster" : String.join(", ", only.all()))
                + (except.isEmpty() ? "" : " except " + String.join(", ", except.all()));
    }
}
