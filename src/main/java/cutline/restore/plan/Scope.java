package cutline.restore.plan;

import cutline.oplog.Namespaces;
import cutline.past.Name;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The part of the cluster that a restore replaces.
 *
 * @param only each {@code DB} or {@code DB.COLLECTION}; none means everything
 * @param as a new name, of the same form, for the one entry of {@code only}
 * @param except names on the target that are left alone, as they are or were excluded from the backups
 */
public record Scope(List<String> only, @Nullable String as, List<String> except) {
    public static final Scope EVERYTHING = new Scope(List.of(), null);

    /** A row from an earlier release has no {@code except}. */
    public Scope {
        except = Objects.requireNonNullElse(except, List.of());
    }

    public Scope(List<String> only, @Nullable String as) {
        this(only, as, List.of());
    }

    /** Whether {@code inner} names the same as {@code outer}, or a collection of that database. */
    public static boolean isWithin(String inner, String outer) {
        return inner.equals(outer) || db(inner).equals(outer);
    }

    /** Whether it leaves alone something that {@code other} replaces. */
    public boolean sparesPartOf(Scope other) {
        return except.stream()
                .anyMatch(spared -> other.except.stream().noneMatch(entry -> isWithin(spared, entry))
                        && (other.whole()
                                || other.replaced().stream()
                                        .anyMatch(entry -> isWithin(spared, entry) || isWithin(entry, spared))));
    }

    public boolean sparesPartOf(String db) {
        return except.stream().anyMatch(entry -> db(entry).equals(db));
    }

    public boolean whole() {
        return only.isEmpty();
    }

    public boolean isOneCollection() {
        return only.size() == 1 && !namesDatabase(only.getFirst());
    }

    /** What is replaced on the target. */
    public List<String> replaced() {
        return as == null ? only : List.of(as);
    }

    /** Whether a name on the target is replaced, or removed if it did not exist at the time restored. */
    public boolean covers(Name live) {
        return selects(replaced(), live) && !spares(live);
    }

    /** Whether anything in a database of the target is replaced. */
    public boolean touches(String db) {
        return whole() || replaced().stream().anyMatch(entry -> db(entry).equals(db));
    }

    /** Whether restoring this scope replaces everything that {@code other} does. */
    public boolean includes(Scope other) {
        return whole()
                || (!other.whole()
                        && other.replaced().stream()
                                .allMatch(entry ->
                                        replaced().contains(entry) || replaced().contains(db(entry))));
    }

    /** The name on the target for a name in the backup, if that is restored at all. */
    public Optional<Name> place(Name source) {
        if (!selects(only, source)) {
            return Optional.empty();
        }
        if (as == null) {
            return Optional.of(source).filter(name -> !spares(name));
        }
        if (namesDatabase(as)) {
            return Optional.of(new Name(as, source.collection()));
        }
        return Optional.of(source.holdsBuckets() ? Name.parse(as).buckets() : Name.parse(as));
    }

    public static boolean matches(String entry, Name name) {
        return entry.equals(name.db()) || entry.equals(name.visible().toString());
    }

    public static boolean namesDatabase(String entry) {
        return entry.indexOf('.') < 0;
    }

    public static String db(String entry) {
        return namesDatabase(entry) ? entry : Name.parse(entry).db();
    }

    private boolean spares(Name live) {
        return except.stream().anyMatch(entry -> matches(entry, live));
    }

    private static boolean selects(List<String> entries, Name name) {
        return Namespaces.isUserDatabase(name.db())
                && !name.inStaging()
                && (entries.isEmpty() || entries.stream().anyMatch(entry -> matches(entry, name)));
    }

    @Override
    public String toString() {
        return whole() ? "the whole cluster" : String.join(", ", replaced());
    }
}
