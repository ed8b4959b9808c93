package cutline.cli;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.restore.Restores;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.EncryptionState;
import cutline.restore.plan.NameChoice;
import cutline.restore.plan.NamePatterns;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.UndoPoint;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code --only} and {@code --except}, as they were typed. */
record NameOptions(List<String> only, List<String> except) {
    private static final Pattern EVERYTHING = Pattern.compile("\\*+(\\.\\*+)?");

    /** Less what is excluded from the backups. The names of the backup and the cluster are read only if the options need them. */
    Scope scope(
            Restores restores,
            @Nullable StoreAddress from,
            ClusterTime time,
            Function<NamePatterns, @Nullable String> newName) {
        Archive source = restores.source(from);
        Supplier<Set<String>> present = Suppliers.memoize(() -> presentNames(restores, source, time));
        Supplier<Set<String>> known =
                Suppliers.memoize(() -> Sets.union(present.get(), TypedName.namesAt(source.view(), List.of())));
        NamePatterns chosen = TypedName.patterns("--only", only, known);
        NamePatterns leftOut = TypedName.patterns("--except", except, known);
        String as = newName.apply(chosen);
        if (chosen.patterns().stream().anyMatch(EVERYTHING.asMatchPredicate())) {
            chosen = NamePatterns.NONE;
        }
        Scope asked = chosen.patterns().isEmpty() && leftOut.isEmpty()
                ? new Scope(chosen.names(), as)
                : matching(new NameChoice(chosen, leftOut), present.get(), leftOutByUndone(restores, from, time))
                        .among(present.get(), as);
        return EncryptionState.spare(restores.sparingExcluded(asked, from, time), present);
    }

    /** A slip in an exception would replace the very thing that was to be kept. */
    private static NameChoice matching(NameChoice choice, Set<String> present, NamePatterns leftOutByUndone) {
        requireMatches("--only", new NamePatterns(List.of(), choice.only().patterns()), present);
        requireMatches("--except", choice.except().without(leftOutByUndone), present);
        return choice;
    }

    /** The exceptions of the restore that going to {@code time} undoes. What was to stay away matches nothing any more. */
    private static NamePatterns leftOutByUndone(Restores restores, @Nullable StoreAddress from, ClusterTime time) {
        return UndoPoint.at(restores.cluster().control(), time)
                .filter(_ -> from == null)
                .map(point -> point.scope().leftOut())
                .orElse(NamePatterns.NONE);
    }

    private static void requireMatches(String option, NamePatterns chosen, Set<String> present) {
        chosen.unmatchedIn(present).findFirst().ifPresent(typed -> {
            throw new Refused(option + " '" + typed + "' matches nothing, at that time or in this cluster"
                    + (typed.contains(",") ? "; for several names, repeat " + option : ""));
        });
    }

    /** With those of a restore that failed, which may have dropped some: the same command must cover them again. */
    private static Set<String> presentNames(Restores restores, Archive source, ClusterTime time) {
        Set<String> names = TypedName.namesIn(
                source.view(),
                time,
                new Hosts(restores.cluster(), restores.cluster().connector().hosts(), () -> {}));
        restores.dirty().ifPresent(dirty -> names.addAll(dirty.scope().replaced()));
        return names;
    }
}
