package cutline.restore.plan;

import com.google.common.collect.ImmutableSet;
import cutline.archive.ArchiveView;
import cutline.archive.Withdrawal;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the cluster that a restore replaces.
 *
 * @param only each {@code DB} or {@code DB.COLLECTION}; none means everything
 * @param as a new name, of the same form, for the one entry of {@code only}
 * @param except names on the target that are left alone, as they are or were excluded from the backups
 * @param choice what {@code only} was worked out from, if that had patterns or exceptions. Its later matches count too
 */
public record Scope(
        List<String> only,
        @Nullable String as,
        List<String> except,
        @Nullable NameChoice choice) {
    public static final Scope EVERYTHING = new Scope(List.of(), null);

    /** A row from an earlier release has no {@code except}. */
    public Scope {
        // A pattern can stand for thousands of names, and this list finds one by its hash.
        only = ImmutableSet.copyOf(only).asList();
        except = Objects.requireNonNullElse(except, List.of());
    }

    public Scope(List<String> only, @Nullable String as, List<String> except) {
        this(only, as, except, null);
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
        NamePatterns spared = spared();
        NamePatterns byOther = other.spared();
        return spared.names().stream()
                        .filter(name -> !byOther.choose(name))
                        .filter(name -> namesDatabase(name) || !other.sparesAsEncryptionState(Name.parse(name)))
                        .anyMatch(name -> other.replacesAny(entry -> overlap(name, entry)))
                || spared.patterns().stream()
                        .filter(pattern -> !byOther.patterns().contains(pattern))
                        .anyMatch(pattern -> other.replacesAny(entry -> NamePatterns.mayChooseIn(pattern, entry)));
    }

    public boolean sparesPartOf(String db) {
        return Stream.concat(except.stream(), leftOut().names().stream()).anyMatch(name -> db(name).equals(db))
                || leftOut().patterns().stream().anyMatch(pattern -> NamePatterns.mayChooseIn(pattern, db));
    }

    /** All that is left alone: what is excluded from the backups, and what the operator left out. */
    private NamePatterns spared() {
        return new NamePatterns(
                Stream.concat(except.stream(), leftOut().names().stream()).toList(),
                leftOut().patterns());
    }

    /** What {@code --except} chose, by its names in the backup. */
    public NamePatterns leftOut() {
        return choice == null ? NamePatterns.NONE : choice.except();
    }

    /** The entries of {@link #only} that the operator spelled out. */
    public List<String> named() {
        return choice == null
                ? only
                : choice.only().names().stream()
                        .filter(name -> !leftOut().choose(name))
                        .toList();
    }

    public boolean whole() {
        return only.isEmpty();
    }

    /** Whether the operator asked for everything, with or without exceptions. */
    public boolean wholeButForExceptions() {
        return choice == null ? whole() : choice.only().isEmpty();
    }

    /** {@code view} without the withdrawals of what this does not read. A copy may be of a time amid a partial restore. */
    public ArchiveView narrow(ArchiveView view) {
        return whole() ? view : (as == null ? view : view.amidPartialRestores()).aboutPart(this::reads);
    }

    /** It asks the patterns too, as the fault may be that the store lacks a name which they would match. */
    public boolean reads(Withdrawal withdrawn) {
        String subject = withdrawn.only();
        if (choice == null || subject == null) {
            return withdrawn.concerns(only);
        }
        return !choice.except().choose(subject)
                && (wholeButForExceptions() || withdrawn.concerns(only) || mayMatchIn(subject));
    }

    public boolean isOneCollection() {
        return only.size() == 1
                && !namesDatabase(only.getFirst())
                && (choice == null || choice.only().patterns().isEmpty());
    }

    /** Whether {@code entry}, which is {@code DB} or {@code DB.COLLECTION}, could be or hold a match, now or later. */
    public boolean mayMatchIn(String entry) {
        return choice != null && choice.mayMatchIn(entry);
    }

    /** What is replaced on the target. */
    public List<String> replaced() {
        return as == null ? only : List.of(as);
    }

    /**
     * Whether a name on the target is replaced, or removed if it did not exist at the time restored. What a {@code $out} is
     * filling stays: MongoDB 7.0 would make it again, and put the rest of the output in the target's place as if it were all.
     */
    public boolean covers(Name live) {
        return (as == null ? chooses(live) : isOfUser(live) && matches(as, live))
                && !spares(live)
                && !Namespaces.isOutput(live.collection());
    }

    /** Whether anything in a database of the target is replaced. */
    public boolean touches(String db) {
        return as == null ? readsFrom(db) : db(as).equals(db);
    }

    /** Whether anything of the backup's database {@code db} may be restored. */
    public boolean readsFrom(String db) {
        return whole()
                || mayMatchIn(db)
                || only.stream().anyMatch(entry -> db(entry).equals(db));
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
        if (!chooses(source) || isLeftOut(source)) {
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

    /** Whether only the rule of {@link EncryptionState} leaves it alone. It holds for what is made later too. */
    boolean sparesAsEncryptionState(Name live) {
        return as == null
                && live.holdsEncryptionState()
                && chooses(live)
                && !sparesByName(live)
                && !replacesAllOf(live.db());
    }

    /** Whether no collection of {@code db} is left alone. Not for a copy. */
    public boolean replacesAllOf(String db) {
        return (whole() || only.contains(db) || (choice != null && choice.chooses(db))) && !sparesPartOf(db);
    }

    private boolean spares(Name live) {
        return sparesByName(live) || sparesAsEncryptionState(live);
    }

    private boolean sparesByName(Name live) {
        return except.stream().anyMatch(entry -> matches(entry, live)) || (as == null && isLeftOut(live));
    }

    private boolean isLeftOut(Name source) {
        return choice != null && choice.except().choose(source.visible().toString());
    }

    private boolean replacesAny(Predicate<String> entry) {
        return whole() || replaced().stream().anyMatch(entry);
    }

    private static boolean overlap(String one, String other) {
        return isWithin(one, other) || isWithin(other, one);
    }

    private boolean chooses(Name name) {
        return isOfUser(name)
                && (whole()
                        || only.contains(name.db())
                        || only.contains(name.visible().toString())
                        || (choice != null && choice.asksFor(name)));
    }

    private static boolean isOfUser(Name name) {
        return Namespaces.isUserDatabase(name.db()) && !name.inStaging();
    }

    @Override
    public String toString() {
        if (choice != null && as == null) {
            return choice.toString();
        }
        return whole() ? "the whole cluster" : String.join(", ", replaced());
    }
}
