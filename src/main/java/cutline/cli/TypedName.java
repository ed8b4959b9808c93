package cutline.cli;

import com.mongodb.MongoNamespace;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.cli.input.WrongUsage;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.NamePatterns;
import cutline.restore.plan.Scope;
import cutline.restore.schema.LiveCatalog;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * {@code DB} or {@code DB.COLLECTION}, as a person typed it. A name may end in a space or be {@code *}, so text means
 * exactly itself wherever such a name is known. Only otherwise are spaces around it dropped, and is {@code DB.*} read as
 * other tools spell a whole database.
 */
final class TypedName {
    private static final String EVERY_COLLECTION = ".*";

    private final String typed;

    /** {@code option} is what the error calls it, if the text cannot be a name. */
    TypedName(String option, String typed) {
        this.typed = typed;
        String db = Scope.db(typed.strip());
        try {
            MongoNamespace.checkDatabaseNameValidity(db);
        } catch (IllegalArgumentException wrong) {
            throw new WrongUsage(option + " '" + typed + "' is not DB or DB.COLLECTION");
        }
        if (typed.stripLeading().equals(db + ".") || typed.contains("$")) {
            throw new WrongUsage(option + " '" + typed + "' is not DB or DB.COLLECTION");
        }
        if (!Namespaces.isUserDatabase(db)) {
            throw new WrongUsage("the " + db + " database is not restored as data; see 'restore --users' for logins");
        }
    }

    /** What it means where no odd name is known. */
    String tidy() {
        String name = typed.strip();
        return visible(name.equals(Scope.db(name) + EVERY_COLLECTION) ? Scope.db(name) : name);
    }

    /** {@code known} gives the names of databases, collections and views. It is asked only about text that is not tidy. */
    String among(Supplier<Set<String>> known) {
        String exact = visible(typed);
        if (exact.equals(tidy())) {
            return exact;
        }
        Set<String> names = known.get();
        if (names.contains(exact)) {
            return exact;
        }
        List<String> alike = names.stream()
                .filter(name -> name.strip().equals(exact.strip()))
                .sorted()
                .toList();
        if (alike.stream().anyMatch(name -> !name.equals(name.strip()))) {
            throw new WrongUsage("nothing is called '" + typed + "'; did you mean "
                    + alike.stream().map(name -> "'" + name + "'").collect(Collectors.joining(" or ")) + "?");
        }
        return alike.isEmpty() ? tidy() : alike.getFirst();
    }

    /** See {@link #among} for {@code known}. Text with a {@code *} is a pattern, unless something has that very name. */
    static NamePatterns patterns(String option, List<String> typed, Supplier<Set<String>> known) {
        Set<String> names = new LinkedHashSet<>();
        Set<String> patterns = new LinkedHashSet<>();
        for (String text : typed) {
            String name = new TypedName(option, text).among(known);
            if (name.contains(NamePatterns.ANY) && !known.get().contains(name)) {
                if (!visible(text.strip()).equals(text.strip())) {
                    throw new WrongUsage(
                            option + " '" + text
                                    + "' can match nothing, as a pattern meets a time series by its own name, without system.buckets");
                }
                patterns.add(text.strip());
            } else {
                names.add(name);
            }
        }
        return new NamePatterns(List.copyOf(names), List.copyOf(patterns));
    }

    /** The names in use at {@code times}, and at the newest time that is stored. */
    static Set<String> namesAt(ArchiveView view, List<ClusterTime> times) {
        ArchiveView stored = view.ignoringWithdrawals().amidPartialRestores();
        Set<String> names = new HashSet<>();
        Stream.concat(times.stream(), Stream.of(Reading.newest(stored)))
                .filter(stored.window()::contains)
                .map(time -> ClusterAt.of(stored, time))
                .forEach(cluster -> {
                    cluster.soundCollections().forEach(each -> add(names, List.of(new Name(each.db(), each.name()))));
                    cluster.views().forEach(each -> add(names, List.of(new Name(each.db(), each.name()))));
                });
        return names;
    }

    /** The names in use in the live cluster. */
    static Set<String> namesIn(Hosts hosts) {
        Set<String> names = new HashSet<>();
        LiveCatalog live = LiveCatalog.read(hosts, _ -> true);
        add(names, live.collections().keySet());
        add(names, live.views().keySet());
        return names;
    }

    /** The names that a restore can bring from {@code time}, or replace in the live cluster. */
    static Set<String> namesIn(ArchiveView view, ClusterTime time, Hosts hosts) {
        ClusterAt past = ClusterAt.of(view.ignoringWithdrawals().amidPartialRestores(), time);
        LiveCatalog live = LiveCatalog.read(hosts, _ -> true);
        Set<String> names = new HashSet<>();
        add(
                names,
                Stream.of(
                                past.names(),
                                live.collections().keySet(),
                                live.views().keySet())
                        .flatMap(Collection::stream)
                        .filter(name -> name.ordinary() || name.collection().equals(DesiredState.SCRIPTS))
                        .toList());
        return names;
    }

    /** Adds each of {@code more}, and its database. */
    static void add(Set<String> names, Collection<Name> more) {
        more.forEach(name -> names.addAll(List.of(name.db(), name.visible().toString())));
    }

    private static String visible(String name) {
        return Scope.namesDatabase(name) ? name : Name.parse(name).visible().toString();
    }
}
