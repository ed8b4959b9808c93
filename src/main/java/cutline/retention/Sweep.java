package cutline.retention;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.KeptList;
import cutline.archive.Layers;
import cutline.archive.LedgerState;
import cutline.archive.LogState;
import cutline.archive.LostLink;
import cutline.archive.Manifest;
import cutline.archive.Pin;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.chain.Chain;
import cutline.run.RunRef;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Finds one group's garbage: what is in its folder, less what is named. The listing comes first. An object in it was
 * reserved before it was written, so a chain's tail read afterwards either reserves it, leads to it, or has let it go
 * for good. That needs no lease, and also catches what failed backups and stale holders left behind. Seals, plugs and
 * tails are never garbage.
 */
public final class Sweep {
    private static final int MANIFESTS_AT_ONCE = 32;
    private static final int PAGES_AT_ONCE = 32;
    private static final int LINKS_AT_ONCE = 256;

    private final Archive archive;
    private final ObjectStore store;
    private final Group group;
    private final Supplier<KeptList> keptList;

    /** Remembered so that each is read only once. */
    private final NumberedKeys seals = new NumberedKeys();

    /** @param later what will be garbage too once the group's compactor has followed the ledger; never delete it */
    record Found(Garbage now, Garbage later) {}

    public Sweep(Archive archive, Group group) {
        this(archive, group, archive.keptBackups()::read);
    }

    Sweep(Archive archive, Group group, Supplier<KeptList> keptList) {
        this.keptList = keptList;
        this.archive = archive;
        this.store = archive.store();
        this.group = group;
    }

    public Garbage find() {
        NumberedKeys unnamed = listEnded(Archive.groupFolder(group.id()));
        LedgerState ledger = archive.contents().requireWritable();
        GroupView view = archive.group(group, ledger).requireSound();
        dropNamed(unnamed, view, view.layers(), ledger);
        return garbage(unnamed);
    }

    /** Both from one listing, and one reading of the manifests that stay. */
    Found find(Supplier<LedgerState> contents) {
        NumberedKeys unneeded = listEnded(Archive.groupFolder(group.id()));
        LedgerState ledger = contents.get().requireWritable();
        GroupView view = archive.group(group, ledger).requireSound();
        Layers kept = Needs.of(view, ledger.floor()).trim(view.layers());
        dropNamed(unneeded, view, kept, ledger);
        Garbage all = garbage(unneeded);
        NumberedKeys unnamed = unneeded.notIn(new NumberedKeys());
        dropListed(unnamed, view.layers(), manifest -> !kept.manifests().contains(manifest));
        Garbage now = new Garbage(unnamed, runningRestores());
        return new Found(now, all.notIn(now));
    }

    /** Only in the folder of one backup's image, of which nothing but its own base names anything. */
    Garbage findOfBackup(String backup, Supplier<LedgerState> contents) {
        NumberedKeys unnamed = listEnded(Archive.imageFolder(backup, group.id()));
        if (unnamed.isEmpty()) {
            return Garbage.NONE;
        }
        dropImages(unnamed, contents.get().requireWritable());
        return garbage(unnamed);
    }

    /** Only in the folder of one kept backup's base. */
    Garbage findOfKept(String backup) {
        NumberedKeys unnamed = listEnded(Archive.keptFolder(backup, group.id()));
        return unnamed.isEmpty() ? Garbage.NONE : garbage(unnamed);
    }

    /** Without what is permanent, and the images of backups that are running or kept. Read the ledger afterwards. */
    private NumberedKeys listEnded(String folder) {
        NumberedKeys keys = new NumberedKeys();
        Set<String> chains = new LinkedHashSet<>();
        Map<String, String> tails = new HashMap<>();
        store.forEachUnder(folder + "/", object -> {
            String key = object.key();
            int kind = Math.max(key.lastIndexOf(Chain.LINKS), key.lastIndexOf(Chain.SLOTS));
            boolean isLink = key.startsWith(Chain.LINKS, kind);
            // Links are listed before slots, and the newest first.
            boolean isTail = kind > 0 && chains.add(key.substring(0, kind)) && isLink;
            if (isTail) {
                tails.put(key.substring(0, kind), key);
            } else if (kind > 0 && (isLink ? !seals.contains(key) : object.size() > 0)) {
                keys.add(key);
            }
        });
        for (Chain<?, RunRef> standing : List.of(archive.log(group.id()), archive.layers(group.id()))) {
            // The link just before a tail stands in for it, should that be damaged. In a copy the next one listed may
            // be far older.
            Optional.ofNullable(tails.get(standing.folder()))
                    .map(standing::indexOf)
                    .filter(tail -> tail > 0)
                    .ifPresent(tail -> keys.remove(standing.linkKey(tail - 1)));
            chains.remove(standing.folder());
        }
        chains.removeIf(chain -> Iterables.isEmpty(keys.under(chain + "/")));
        // Outcomes before the ledger, so that a backup that ends in between is seen as running.
        Supplier<KeptList> list = Suppliers.memoize(keptList::get);
        store.each(
                        chains,
                        chain -> Optional.of(chain).filter(_ -> !isEndedImage(chain) && !isNoLongerKept(chain, list)))
                .forEach(kept -> kept.ifPresent(chain -> keys.removeUnder(chain + "/")));
        return keys;
    }

    private boolean isEndedImage(String chain) {
        String images = Archive.imageFolder("", group.id());
        return chain.startsWith(images)
                && archive.outcome(chain.substring(images.length())).isPresent();
    }

    /** A backup is listed before its chain begins, and is never listed again. A store that has lost the list loses no more. */
    private boolean isNoLongerKept(String chain, Supplier<KeptList> list) {
        String folders = Archive.keptFolder("", group.id());
        return chain.startsWith(folders)
                && list.get().lastChosen().isAfter(ClusterTime.MIN)
                && list.get().backup(chain.substring(folders.length())).isEmpty();
    }

    private void dropNamed(NumberedKeys objects, GroupView view, Layers layers, LedgerState ledger) {
        Chain<LogState, RunRef> log = archive.log(group.id());
        // Links are numbered downwards.
        String firstUnmerged = log.linkKey(layers.nextLogLink());
        objects.removeIf(log.folder() + Chain.LINKS, link -> link.compareTo(firstUnmerged) <= 0);
        view.logTail().reserved().forEach(slot -> objects.remove(log.slotKey(slot)));
        view.layersTail()
                .reserved()
                .forEach(slot -> objects.remove(archive.layers(group.id()).slotKey(slot)));
        // Not the view's own list, which passes over a link that cannot be read.
        log.forEachBetween(
                layers.nextLogLink(),
                view.logTail(),
                link -> link.entries().forEach(run -> objects.remove(run.object())));
        dropImages(objects, ledger);
        dropListed(objects, layers, _ -> true);
    }

    private void dropImages(NumberedKeys objects, LedgerState ledger) {
        ledger.backups().stream()
                .flatMap(backup -> backup.bases().stream())
                .filter(base -> base.group().equals(group.id()))
                .map(Base::manifest)
                .filter(manifest -> !Iterables.isEmpty(objects.under(folderOf(manifest))))
                .forEach(manifest -> dropBase(objects, manifest));
    }

    private void dropListed(NumberedKeys objects, Layers layers, Predicate<String> wanted) {
        List<String> bases = layers.bases().stream().map(Base::manifest).toList();
        bases.stream().filter(wanted).forEach(manifest -> dropBase(objects, manifest));
        List<String> others = layers.manifests().stream()
                .filter(wanted)
                .filter(key -> !bases.contains(key))
                .toList();
        others.forEach(objects::remove);
        for (List<String> some : Lists.partition(others, MANIFESTS_AT_ONCE)) {
            store.each(some, key -> new Manifest(store, key)).forEach(manifest -> dropRuns(objects, manifest));
        }
    }

    /** A base can name only earlier slots of its own chain, so one that cannot be read holds up nothing else. */
    private void dropBase(NumberedKeys objects, String manifest) {
        objects.remove(manifest);
        try {
            dropRuns(objects, new Manifest(store, manifest));
        } catch (Damaged | MissingObject unreadable) {
            objects.removeIf(folderOf(manifest), slot -> slot.compareTo(manifest) < 0);
        }
    }

    private void dropRuns(NumberedKeys objects, Manifest manifest) {
        for (List<Manifest.Page> some : Lists.partition(manifest.pages(), PAGES_AT_ONCE)) {
            List<Optional<List<String>>> named = store.each(some, manifest::objectsOn);
            for (int page = 0; page < some.size(); page++) {
                if (named.get(page).isPresent()) {
                    named.get(page).orElseThrow().forEach(objects::remove);
                } else {
                    manifest.listedOn(some.get(page)).forEach(run -> dropRun(objects, run));
                }
            }
        }
    }

    private void dropRun(NumberedKeys objects, RunRef run) {
        if (run.isUnread()) {
            Predicate<String> exists = key -> !store.list(key, 1).isEmpty();
            objects.removeIf(archive.log(group.id()).folder() + "/", new LostLink(store, run).mayNeed(exists));
        }
        objects.remove(run.object());
    }

    /** Takes the seals out of {@code unnamed}. */
    private Garbage garbage(NumberedKeys unnamed) {
        Iterable<String> links = Iterables.filter(unnamed.under(""), key -> key.contains(Chain.LINKS));
        for (List<String> some : Iterables.partition(links, LINKS_AT_ONCE)) {
            store.each(some, key -> Optional.of(key).filter(link -> Chain.isSeal(store, link))).stream()
                    .flatMap(Optional::stream)
                    .forEach(seal -> {
                        seals.add(seal);
                        unnamed.remove(seal);
                    });
        }
        return new Garbage(unnamed, runningRestores());
    }

    /** The source of an awaited base is kept by the floor, so its pin holds nothing up. */
    private List<Pin> runningRestores() {
        return archive.ledger().read().pins().stream()
                .filter(pin -> !AwaitedBase.isName(pin.operation()))
                .toList();
    }

    private static String folderOf(String key) {
        return key.substring(0, key.lastIndexOf('/') + 1);
    }
}
