package cutline.retention;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Layers;
import cutline.archive.LedgerState;
import cutline.archive.LogState;
import cutline.archive.LostLink;
import cutline.archive.Manifest;
import cutline.base.Damaged;
import cutline.chain.Chain;
import cutline.run.RunRef;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import cutline.store.ObjectStore.Listed;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds one group's garbage: what is in its folder, less what is named. The listing comes first. An object in it was
 * reserved before it was written, so a chain's tail read afterwards either reserves it, leads to it, or has let it go
 * for good. That needs no lease, and also catches what failed backups and stale holders left behind. Seals, plugs and
 * tails are never garbage.
 */
public final class Sweep {
    private static final int MANIFESTS_AT_ONCE = 32;
    private static final int PAGES_AT_ONCE = 32;

    private final Archive archive;
    private final ObjectStore store;
    private final Group group;
    /** Remembered so that each is read only once. */
    private final Set<String> seals = new HashSet<>();

    public Sweep(Archive archive, Group group) {
        this.archive = archive;
        this.store = archive.store();
        this.group = group;
    }

    public Garbage find() {
        return find(archive::contents, GroupView::layers);
    }

    /** What would be garbage if the ledger were {@code ledger} and the group's compactor had followed. Never delete it. */
    public List<Listed> predict(LedgerState ledger) {
        return find(() -> ledger, view -> Needs.of(view, ledger.floor()).trim(view.layers()))
                .objects();
    }

    private Garbage find(Supplier<LedgerState> contents, Function<GroupView, Layers> layers) {
        NavigableMap<String, Listed> unnamed = new TreeMap<>();
        store.list(Archive.groupFolder(group.id()) + "/").forEach(object -> unnamed.put(object.key(), object));
        List<Listed> garbage = new ArrayList<>();
        List<String> chains = new ArrayList<>(List.of(
                archive.log(group.id()).folder(), archive.layers(group.id()).folder()));
        List<String> images = imageBackups(unnamed);
        chains.forEach(folder -> dropPermanent(unnamed, folder));
        // The link before a tail stands in for it, should that be damaged.
        chains.forEach(folder -> under(unnamed, folder + Chain.LINKS).pollFirstEntry());
        images.forEach(backup -> dropPermanent(unnamed, Archive.imageFolder(backup, group.id())));

        // Outcomes before the ledger, so that a backup that ends in between is seen as running.
        chains.addAll(endedImages(images, unnamed));
        LedgerState ledger = contents.get().requireWritable();
        GroupView view = archive.group(group, ledger).requireSound();
        dropNamed(unnamed, view, layers.apply(view), ledger);
        for (String folder : chains) {
            garbage.addAll(under(unnamed, folder + Chain.SLOTS).values());
            garbage.addAll(withoutSeals(under(unnamed, folder + Chain.LINKS)));
        }
        return new Garbage(
                garbage,
                archive.ledger().read().pins().stream()
                        .filter(pin -> !AwaitedBase.isName(pin.operation()))
                        .toList());
    }

    private List<String> imageBackups(NavigableMap<String, Listed> objects) {
        String prefix = Archive.imageFolder("", group.id());
        return under(objects, prefix).keySet().stream()
                .map(key -> key.substring(prefix.length()).split("/", 2)[0])
                .distinct()
                .toList();
    }

    private void dropPermanent(NavigableMap<String, Listed> objects, String chain) {
        under(objects, chain + Chain.SLOTS).values().removeIf(slot -> slot.size() == 0);
        SortedMap<String, Listed> links = under(objects, chain + Chain.LINKS);
        links.pollFirstEntry();
        links.keySet().removeIf(seals::contains);
    }

    private List<String> endedImages(List<String> backups, NavigableMap<String, Listed> objects) {
        List<String> withObjects = backups.stream()
                .filter(backup -> !under(objects, Archive.imageFolder(backup, group.id()) + "/")
                        .isEmpty())
                .toList();
        return store.each(withObjects, archive::outcome).stream()
                .flatMap(Optional::stream)
                .map(outcome -> Archive.imageFolder(outcome.id(), group.id()))
                .toList();
    }

    private void dropNamed(NavigableMap<String, Listed> objects, GroupView view, Layers layers, LedgerState ledger) {
        Chain<LogState, RunRef> log = archive.log(group.id());
        // Links are numbered downwards, so those from nextLogLink on come first.
        objects.subMap(log.folder() + Chain.LINKS, true, log.linkKey(layers.nextLogLink()), true)
                .clear();
        view.logTail().reserved().forEach(slot -> objects.remove(log.slotKey(slot)));
        view.layersTail()
                .reserved()
                .forEach(slot -> objects.remove(archive.layers(group.id()).slotKey(slot)));
        // Not the view's own list, which passes over a link that cannot be read.
        log.between(layers.nextLogLink(), view.logTail())
                .forEach(link -> link.entries().forEach(run -> objects.remove(run.object())));

        List<String> bases = Stream.concat(
                        layers.bases().stream(), ledger.backups().stream().flatMap(backup -> backup.bases().stream()))
                .filter(base -> base.group().equals(group.id()))
                .map(Base::manifest)
                .toList();
        bases.forEach(manifest -> dropBase(objects, manifest));
        List<String> others =
                layers.manifests().stream().filter(key -> !bases.contains(key)).toList();
        others.forEach(objects::remove);
        for (List<String> some : Lists.partition(others, MANIFESTS_AT_ONCE)) {
            store.each(some, key -> new Manifest(store, key)).forEach(manifest -> dropRuns(objects, manifest));
        }
    }

    /** A base can name only earlier slots of its own chain, so one that cannot be read holds up nothing else. */
    private void dropBase(NavigableMap<String, Listed> objects, String manifest) {
        objects.remove(manifest);
        try {
            dropRuns(objects, new Manifest(store, manifest));
        } catch (Damaged | MissingObject unreadable) {
            objects.subMap(manifest.substring(0, manifest.lastIndexOf('/') + 1), manifest)
                    .clear();
        }
    }

    private void dropRuns(NavigableMap<String, Listed> objects, Manifest manifest) {
        for (List<Manifest.Page> some : Lists.partition(manifest.pages(), PAGES_AT_ONCE)) {
            store.each(some, manifest::listedOn).forEach(runs -> runs.forEach(run -> dropRun(objects, run)));
        }
    }

    private void dropRun(NavigableMap<String, Listed> objects, RunRef run) {
        if (run.isUnread()) {
            Predicate<String> exists = key -> !store.list(key, 1).isEmpty();
            under(objects, archive.log(group.id()).folder())
                    .keySet()
                    .removeIf(new LostLink(store, run).mayNeed(exists));
        }
        objects.remove(run.object());
    }

    private List<Listed> withoutSeals(SortedMap<String, Listed> links) {
        List<String> keys = List.copyOf(links.keySet());
        List<Boolean> areSeals = store.each(keys, key -> Chain.isSeal(store, key));
        for (int i = 0; i < keys.size(); i++) {
            if (areSeals.get(i)) {
                seals.add(keys.get(i));
            }
        }
        return links.values().stream()
                .filter(link -> !seals.contains(link.key()))
                .toList();
    }

    private static SortedMap<String, Listed> under(NavigableMap<String, Listed> objects, String prefix) {
        return objects.subMap(prefix, prefix + Character.MAX_VALUE);
    }
}
