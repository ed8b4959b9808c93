package cutline.selfcheck;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Manifest;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.run.LargeDocuments;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Looks for missing and damaged objects among those that a group's times depend on, and withdraws the times that they
 * spoil. An object counts only if it fails in two searches, some seconds apart, and is still named afterwards: compaction
 * may have replaced it. Each method returns a line about each piece of damage that was not known before.
 */
public record DamageSearch(Archive archive, Group group, Clock clock) {
    private static final Duration BEFORE_LOOKING_AGAIN = Duration.ofSeconds(2);
    private static final int MOST_SEARCHES = 4;
    private static final int READ_AT_ONCE = 16;

    /** @param owner the manifest that names the object, or the object itself if it is a slice that is in no layer */
    private record Damage(String owner, String problem, BadHistory spoils) {
        Damage with(Damage other) {
            return new Damage(
                    owner,
                    problem,
                    new BadHistory(
                            spoils.group(),
                            Comparators.max(spoils.kind(), other.spoils.kind()),
                            spoils.after().min(other.spoils.after()),
                            spoils.latest().max(other.spoils.latest())));
        }
    }

    /** Lists, and does not read, everything that {@code base} and the times after it need. It may be in no ledger yet. */
    public List<String> missingSince(Base base) {
        return search(_ -> List.of(base), () -> new ListedSlots(archive.store())::absent);
    }

    /** The same for all times. */
    public List<String> missing() {
        return search(GroupView::bases, () -> new ListedSlots(archive.store())::absent);
    }

    /** Follows up objects that a reader has found missing or damaged. */
    public List<String> among(Set<String> objects) {
        return among(objects, GroupView::bases);
    }

    /** The same for a reader of {@code base}, which may be in no ledger yet. */
    public List<String> among(Set<String> objects, Base base) {
        return among(objects, _ -> List.of(base));
    }

    private List<String> among(Set<String> objects, Function<GroupView, List<Base>> bases) {
        return search(
                bases,
                () -> runs -> runs.stream()
                        .filter(run -> objects.contains(run.object()))
                        .toList());
    }

    /**
     * What is wrong with the objects that {@code reading} reads, if anything. A key that this host lacks is no fault of theirs,
     * so that refusal ends the search.
     */
    static Optional<String> problemWith(Runnable reading) {
        try {
            reading.run();
            return Optional.empty();
        } catch (Damaged | MissingObject e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    static void read(ObjectStore store, RunRef run) {
        LargeDocuments.runInTurnIf(LargeDocuments.areIn(List.of(run)), () -> {}, () -> new RunReader(store).check(run));
    }

    private List<String> search(Function<GroupView, List<Base>> bases, Supplier<UnaryOperator<List<RunRef>>> suspects) {
        for (int searches = 1; ; searches++) {
            GroupView view = view();
            Collection<Damage> found = new Search(view, suspects.get()).through(bases.apply(view));
            if (found.isEmpty()) {
                return List.of();
            }
            if (searches > 1) {
                GroupView after = view();
                Set<String> named = owners(after, bases.apply(after));
                List<Damage> lasting = found.stream()
                        .filter(damage -> named.contains(damage.owner()))
                        .toList();
                if (lasting.size() == found.size() || searches == MOST_SEARCHES) {
                    askForAnotherCopy(bases.apply(after), lasting, after);
                    return report(lasting, after);
                }
            }
            clock.sleep(BEFORE_LOOKING_AGAIN);
        }
    }

    /** All that one image mends is one withdrawal, however many objects are gone. */
    private List<String> report(List<Damage> found, GroupView view) {
        Map<Optional<ClusterTime>, Damage> byEnd = new LinkedHashMap<>();
        found.forEach(damage -> byEnd.merge(endOf(damage.spoils(), view), damage, Damage::with));
        List<String> news = new ArrayList<>();
        for (Damage damage : byEnd.values()) {
            String reason = "in " + group.name() + ", " + damage.problem();
            if (archive.withdrawals().report(damage.spoils(), null, reason, clock.now())) {
                news.add(reason);
            }
        }
        return news;
    }

    /** A compacted base can seem to mend the log that a running backup's image still needs. */
    private void askForAnotherCopy(List<Base> bases, List<Damage> found, GroupView view) {
        for (Base running : Iterables.filter(bases, base -> !view.storedBases().contains(base))) {
            found.stream()
                    .filter(damage -> damage.spoils().kind() == BadHistory.Kind.DAMAGED
                            && endOf(damage.spoils(), view).isPresent())
                    .findFirst()
                    .ifPresent(damage -> archive.withdrawals()
                            .report(
                                    new BadHistory(group.id(), BadHistory.Kind.WRONG, ClusterTime.MAX, running.from()),
                                    null,
                                    "in " + group.name() + ", " + damage.problem(),
                                    clock.now()));
        }
    }

    private GroupView view() {
        return archive.group(group, archive.contents());
    }

    private static Set<String> owners(GroupView view, List<Base> bases) {
        Set<String> owners =
                Dependency.of(view, bases).stream().map(Dependency::manifest).collect(Collectors.toSet());
        view.unmergedSlices().forEach(slice -> owners.add(slice.object()));
        return owners;
    }

    private static Optional<ClusterTime> endOf(BadHistory bad, GroupView view) {
        return bad.mendedAt(view);
    }

    /** One look at everything that some bases need. It holds a few pages of a manifest at a time. */
    private final class Search {
        private record Share(String owner, Optional<ClusterTime> end) {}

        private final GroupView view;
        private final UnaryOperator<List<RunRef>> suspects;
        private final Map<Share, Damage> found = new LinkedHashMap<>();

        Search(GroupView view, UnaryOperator<List<RunRef>> suspects) {
            this.view = view;
            this.suspects = suspects;
        }

        Collection<Damage> through(List<Base> bases) {
            ClusterTime from = Dependency.earliestStart(bases);
            List<RunRef> slices = view.unmergedSlices().stream()
                    .filter(slice -> slice.newest().isAfter(from))
                    .toList();
            suspects.apply(slices).forEach(slice -> examine(slice.object(), slice, spoiledBy(slice)));

            ObjectStore store = archive.store();
            for (List<Dependency> some : Lists.partition(Dependency.of(view, bases), READ_AT_ONCE)) {
                List<Optional<Manifest>> opened = store.each(some, this::tryToOpen);
                for (int i = 0; i < some.size(); i++) {
                    search(some.get(i), opened.get(i));
                }
            }
            return found.values();
        }

        private Optional<Manifest> tryToOpen(Dependency dependency) {
            try {
                return Optional.of(new Manifest(archive.store(), dependency.manifest()));
            } catch (Damaged | MissingObject _) {
                return Optional.empty();
            }
        }

        private void search(Dependency dependency, Optional<Manifest> opened) {
            String key = dependency.manifest();
            BadHistory whole = spoiledBy(dependency);
            problemWith(() -> {
                        Manifest manifest = opened.orElseGet(() -> new Manifest(archive.store(), key));
                        for (List<Manifest.Page> pages : Lists.partition(manifest.pages(), READ_AT_ONCE)) {
                            List<RunRef> runs = archive.store().each(pages, manifest::runsOn).stream()
                                    .flatMap(List::stream)
                                    .filter(dependency::needs)
                                    .toList();
                            suspects.apply(runs)
                                    .forEach(run -> examine(key, run, dependency.isBase() ? whole : spoiledBy(run)));
                        }
                    })
                    .ifPresent(problem -> add(new Damage(key, problem, whole)));
        }

        /** Once one run has proved bad, others that spoil times up to the same image are not read. */
        private void examine(String owner, RunRef run, BadHistory spoils) {
            Optional.ofNullable(found.get(new Share(owner, endOf(spoils, view))))
                    .map(Damage::problem)
                    .or(() -> problemWith(() -> read(archive.store(), run)))
                    .ifPresent(problem -> add(new Damage(owner, problem, spoils)));
        }

        private void add(Damage damage) {
            found.merge(new Share(damage.owner(), endOf(damage.spoils(), view)), damage, Damage::with);
        }

        private BadHistory spoiledBy(RunRef logged) {
            return damaged(logged.oldest().previous(), logged.newest().previous());
        }

        /** No time is folded from an image whose backup is still running, and that backup needs another copy. */
        private BadHistory spoiledBy(Dependency dependency) {
            boolean inUse = !dependency.isBase()
                    || view.bases().stream().map(Base::manifest).anyMatch(dependency.manifest()::equals);
            return inUse
                    ? damaged(dependency.firstUse().previous(), dependency.lastChange())
                    : new BadHistory(group.id(), BadHistory.Kind.WRONG, ClusterTime.MAX, dependency.lastChange());
        }

        private BadHistory damaged(ClusterTime after, ClusterTime latest) {
            return new BadHistory(group.id(), BadHistory.Kind.DAMAGED, after, latest);
        }
    }
}
