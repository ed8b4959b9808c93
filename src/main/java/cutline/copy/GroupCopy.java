package cutline.copy;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.GroupView;
import cutline.archive.LogState;
import cutline.archive.Manifest;
import cutline.base.Damaged;
import cutline.chain.Chain;
import cutline.chain.Link;
import cutline.copy.Documents.Document;
import cutline.run.RunRef;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One group's part of one pass. {@link #copyData} writes only slots, which count for nothing until a link or the ledger
 * names them. It holds on to the links, for {@link StoreCopy} to publish.
 */
final class GroupCopy {
    private static final int MANIFESTS_AT_ONCE = 8;

    private final Archive source;
    private final ObjectStore copy;
    private final GroupView group;
    private final Chain<LogState, RunRef> log;
    private final Transfers transfers;
    private final GroupView copied;
    private final Set<String> unreadable = ConcurrentHashMap.newKeySet();
    private final NavigableSet<Long> logLinks = new ConcurrentSkipListSet<>();
    private List<Document> layersTail = List.of();
    private List<Document> logDocuments = List.of();
    private List<Document> seals = List.of();

    private record Fetched(String key, byte[] bytes, List<Transfers.Run> lacking) {}

    /** @param copied what the copy has of that group */
    GroupCopy(Archive source, ObjectStore copy, GroupView group, GroupView copied, Transfers transfers) {
        this.source = source;
        this.copy = copy;
        this.group = group.requireSound();
        this.log = source.log(group.group().id());
        this.copied = copied;
        this.transfers = transfers;
    }

    GroupView group() {
        return group;
    }

    /** The source's objects that were needed and could not be read. Most have only been compacted away meanwhile. */
    Set<String> unreadable() {
        return unreadable;
    }

    /** The newest slices come first, as compaction replaces those soonest. */
    void copyData(List<String> manifests) {
        HeldSlots held = new HeldSlots(copy);
        unreadable.addAll(transfers.copy(lacking(group.unmergedSlices(), held)));
        for (List<String> some : Lists.partition(manifests, MANIFESTS_AT_ONCE)) {
            List<Fetched> fetched = store().each(some, key -> fetch(key, held)).stream()
                    .flatMap(Optional::stream)
                    .toList();
            unreadable.addAll(transfers.copy(fetched.stream()
                    .flatMap(manifest -> manifest.lacking().stream())
                    .distinct()
                    .toList()));
            store().each(fetched, manifest -> {
                if (held.claim(manifest.key(), manifest.bytes().length)) {
                    transfers.put(manifest.key(), manifest.bytes());
                }
                return manifest;
            });
        }
        readLinks();
        seals = Stream.concat(
                        lackingSeals(log, group.logTail(), copied.logTail(), logLinks),
                        lackingSeals(
                                source.layers(group.group().id()), group.layersTail(), copied.layersTail(), Set.of()))
                .toList();
    }

    /** They go after the ends of their chains, for which they would otherwise pass. */
    void addSeals(Stages stages) {
        stages.sideBySide(seals);
    }

    void addLayers(Stages stages) {
        stages.extend(layersTail, keyOf(source.layers(group.group().id()), copied.layersTail()));
    }

    /** One by one, oldest first: each is the end of the log as soon as it is there. */
    void addLog(Stages stages) {
        Map<Boolean, List<Document>> isNew = logDocuments.stream()
                .collect(Collectors.partitioningBy(
                        link -> log.indexOf(link.key()) > copied.logTail().index()));
        stages.sideBySide(isNew.getOrDefault(false, List.of()));
        stages.extend(isNew.getOrDefault(true, List.of()), keyOf(log, copied.logTail()));
    }

    /** Whether it could not read the newest link of a chain, without which nothing of the group can be published. */
    boolean lacksATail() {
        return Stream.of(
                        keyOf(log, group.logTail()),
                        keyOf(source.layers(group.group().id()), group.layersTail()))
                .flatMap(Optional::stream)
                .anyMatch(unreadable::contains);
    }

    private static Optional<String> keyOf(Chain<?, ?> chain, Link<?, ?> tail) {
        return tail.index() < 0 ? Optional.empty() : Optional.of(chain.linkKey(tail.index()));
    }

    private Optional<Fetched> fetch(String key, HeldSlots held) {
        try {
            return Optional.of(store().reread(() -> {
                byte[] bytes = store().require(key);
                Manifest manifest = Manifest.whole(store(), key, bytes);
                List<Transfers.Run> lacking = new ArrayList<>();
                for (Manifest.Page page : manifest.pages()) {
                    manifest.listedOn(page).stream().filter(RunRef::isUnread).forEach(this::keepNeighbours);
                    lacking.addAll(lacking(manifest.runsOn(page), held));
                }
                return new Fetched(key, bytes, lacking);
            }));
        } catch (Damaged | MissingObject gone) {
            unreadable.add(key);
            return Optional.empty();
        }
    }

    private List<Transfers.Run> lacking(List<RunRef> runs, HeldSlots held) {
        List<Transfers.Run> lacking = new ArrayList<>();
        for (RunRef run : runs) {
            if (run.object().contains(Chain.LINKS)) {
                unreadable.add(run.object());
            } else if (held.claim(run.object(), run.storedBytes())) {
                lacking.add(new Transfers.Run(run.object(), run.storedBytes()));
            }
        }
        return lacking;
    }

    /** A reader finds the runs of a link that compaction could not read by that link, or by those on either side. */
    private void keepNeighbours(RunRef standIn) {
        long index = log.indexOf(standIn.object());
        LongStream.rangeClosed(Math.max(0, index - 1), index + 1).forEach(logLinks::add);
    }

    private void readLinks() {
        long last = group.logTail().index();
        long first = Math.min(group.layers().nextLogLink(), last);
        LongStream.rangeClosed(Math.max(first, copied.logTail().index() + 1), last)
                .forEach(logLinks::add);
        List<Long> indexes = List.copyOf(logLinks.headSet(last, true));
        List<Optional<Document>> links =
                store().each(indexes, index -> Documents.readIfSound(store(), log.linkKey(index)));
        for (int i = 0; i < links.size(); i++) {
            if (links.get(i).isEmpty() && indexes.get(i) >= first) {
                unreadable.add(log.linkKey(indexes.get(i)));
            }
        }
        logDocuments = links.stream().flatMap(Optional::stream).toList();
        if (group.layersTail().index() > copied.layersTail().index()) {
            String key =
                    source.layers(group.group().id()).linkKey(group.layersTail().index());
            layersTail = Documents.readIfSound(store(), key).stream().toList();
            if (layersTail.isEmpty()) {
                unreadable.add(key);
            }
        }
    }

    /** Should the copy become a source, only its seals show that another copy has the same history. */
    private Stream<Document> lackingSeals(Chain<?, ?> chain, Link<?, ?> tail, Link<?, ?> copiedTail, Set<Long> taken) {
        if (tail.seals() == copiedTail.seals()) {
            return Stream.empty();
        }
        String prefix = chain.folder() + Chain.LINKS;
        Set<String> held =
                copy.list(prefix).stream().map(ObjectStore.Listed::key).collect(Collectors.toSet());
        List<String> lacking = store().list(prefix).stream()
                .map(ObjectStore.Listed::key)
                .filter(key ->
                        !held.contains(key) && chain.indexOf(key) < tail.index() && !taken.contains(chain.indexOf(key)))
                .toList();
        return store()
                .each(
                        lacking,
                        key -> Optional.of(key)
                                .filter(_ -> Chain.isSeal(store(), key))
                                .flatMap(_ -> Documents.readIfSound(store(), key)))
                .stream()
                .flatMap(Optional::stream);
    }

    private ObjectStore store() {
        return source.store();
    }
}
