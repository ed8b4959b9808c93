package cutline.cli;

import cutline.base.Refused;
import cutline.cli.input.WrongUsage;
import cutline.past.Name;
import cutline.restore.plan.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options of {@code init} that leave collections out of the backups, and take them in again. */
final class ExcludeOptions {
    /** Every backup's outcome names them all. */
    private static final int MOST_NAMES = 100;

    @Option(
            names = "--exclude",
            paramLabel = "DB[.COLL]",
            description = "Store no documents of this from now on. A restore leaves it alone. May be repeated.")
    List<String> exclude = new ArrayList<>();

    @Option(names = "--include", paramLabel = "DB[.COLL]", description = "Take back an --exclude. May be repeated.")
    List<String> include = new ArrayList<>();

    /** Finds what is wrong with the options themselves, which needs no cluster. */
    void validate() {
        for (String typed : exclude) {
            String name = new TypedName("--exclude", typed).tidy();
            if (!Scope.namesDatabase(name) && !Name.parse(name).ordinary()) {
                throw new WrongUsage(
                        "--exclude cannot be " + name + ", a name that MongoDB or Cutline keeps for itself");
            }
            if (name.contains("*") || name.contains(",")) {
                throw new WrongUsage("--exclude takes one name, and no pattern or list; for several, repeat it");
            }
            if (include.stream()
                    .map(other -> new TypedName("--include", other).tidy())
                    .anyMatch(name::equals)) {
                throw new WrongUsage(name + " cannot be both excluded and included");
            }
        }
    }

    boolean areGiven() {
        return !exclude.isEmpty() || !include.isEmpty();
    }

    /** In order. See {@link TypedName#among} for {@code live}. */
    List<String> applyTo(List<String> saved, Supplier<Set<String>> live) {
        Set<String> names = new TreeSet<>(saved);
        for (String typed : include) {
            String name = new TypedName("--include", typed).among(() -> Set.copyOf(saved));
            if (!names.remove(name) && saved.contains(Scope.db(name))) {
                throw new Refused("all of " + Scope.db(name)
                        + " is excluded; include that, and exclude the collections that are to stay out");
            }
        }
        exclude.forEach(typed -> names.add(new TypedName("--exclude", typed).among(live)));
        if (names.size() > MOST_NAMES) {
            throw new WrongUsage("at most " + MOST_NAMES + " names can be excluded; exclude whole databases instead");
        }
        return List.copyOf(names);
    }

    /** A mistyped name would silently do nothing. It is no error, as a collection is best excluded before it exists. */
    List<String> warnings(List<String> saved, List<String> wanted, Supplier<Set<String>> live) {
        Stream<String> unknown = wanted.stream()
                .filter(name -> !saved.contains(name) && !live.get().contains(name))
                .map(name -> "There is no " + name + " now; it is excluded should it appear.");
        Stream<String> needless = include.stream()
                .filter(typed -> !saved.contains(typed) && !saved.contains(new TypedName("--include", typed).tidy()))
                .map(typed -> typed.strip() + " was not excluded.");
        return Stream.concat(unknown, needless).toList();
    }
}
