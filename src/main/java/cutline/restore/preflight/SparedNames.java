package cutline.restore.preflight;

import com.google.common.collect.Maps;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.plan.NamePatterns;
import cutline.restore.plan.Scope;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Works out what a restore must leave alone because it is excluded from the backups: it could not put that back, and nothing
 * could undo its removal.
 *
 * @param ofSource what the store that is read excludes now
 * @param ofTarget what the target's own backups exclude now
 * @param unstored what the target's own store lacks now, whatever it is called
 * @param live the target's collections
 * @param control the target's
 * @param source the store that is read
 */
public record SparedNames(
        ClusterAt past,
        List<String> ofSource,
        List<String> ofTarget,
        List<CollectionAt> unstored,
        Supplier<Map<Name, UUID>> live,
        Control control,
        ObjectStore source) {
    /** Refuses a scope that names such a collection itself. */
    public Scope applyTo(Scope asked) {
        List<CollectionAt> missing = past.excluded();
        Set<String> spared = new TreeSet<>();
        for (CollectionAt collection : missing) {
            Name name = new Name(collection.db(), collection.name()).visible();
            if (asked.named().contains(name.toString())) {
                throw past.exclusionOf(name.toString());
            }
            asked.place(name).ifPresent(placed -> spared.add(placed.toString()));
        }
        if (asked.as() == null) {
            ofTarget.forEach(entry -> requireNotNamed(asked, entry));
            Stream.concat(ofSource.stream(), ofTarget.stream())
                    .filter(entry -> isPartOf(asked, entry))
                    .forEach(spared::add);
            spared.addAll(laterNames(missing, asked));
        }
        return new Scope(
                asked.only(),
                asked.as(),
                spared.stream()
                        .filter(name -> Scope.namesDatabase(name) || !spared.contains(Scope.db(name)))
                        .toList(),
                asked.choice());
    }

    private static void requireNotNamed(Scope asked, String excluded) {
        asked.named().stream()
                .filter(entry -> Scope.isWithin(entry, excluded))
                .findFirst()
                .ifPresent(entry -> {
                    throw new Refused(entry
                            + " is excluded from the backups, so nothing could undo its restore; restore it under another name"
                            + " with --as, or run 'cutline init --include " + excluded + "' first");
                });
    }

    private static boolean isPartOf(Scope asked, String excluded) {
        return asked.whole()
                || asked.mayMatchIn(excluded)
                || asked.only().contains(Scope.db(excluded))
                || asked.only().stream().anyMatch(entry -> Scope.isWithin(entry, excluded));
    }

    /** One that is missing then or now stays under the name that it has now, unless the backup has a collection of that name. */
    private List<String> laterNames(List<CollectionAt> missing, Scope asked) {
        if (missing.isEmpty() && unstored.isEmpty()) {
            return List.of();
        }
        Set<UUID> uuids = Stream.concat(missing.stream(), unstored.stream())
                .map(CollectionAt::uuid)
                .collect(Collectors.toSet());
        Map<Name, UUID> dropped = dropped(past, asked, Maps.filterKeys(live.get(), asked::covers));
        Set<Name> later =
                new TreeSet<>(Maps.filterValues(dropped, uuids::contains).keySet());
        if (!missing.isEmpty() && later.size() < dropped.size()) {
            StoredNames stored = new StoredNames(past, control, source);
            FormerNames names = stored.atRestoredTime(NamePatterns.NONE);
            stored.readLog(past.time(), names);
            later.addAll(names.continuingExcluded(Maps.filterKeys(dropped, Name::ordinary))
                    .keySet());
        }
        return later.stream().map(name -> name.visible().toString()).toList();
    }

    /** Those of {@code live} for which the backup has nothing of the same name. */
    static Map<Name, UUID> dropped(ClusterAt past, Scope asked, Map<Name, UUID> live) {
        Set<String> wanted = Stream.concat(
                        past.soundCollections().stream().map(each -> each.db() + "." + each.visibleName()),
                        past.viewsIn(asked::readsFrom).stream().map(each -> each.db() + "." + each.name()))
                .collect(Collectors.toSet());
        return Map.copyOf(
                Maps.filterKeys(live, name -> !wanted.contains(name.visible().toString())));
    }
}
