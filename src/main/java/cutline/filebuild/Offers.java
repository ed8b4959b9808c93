package cutline.filebuild;

import cutline.base.Io;
import cutline.base.Records;
import cutline.filebuild.share.Changes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The stretches that peers can pull from this member, whoever built them. An offer holds no pages, so a peer may come for it at
 * any time. The spill files of a finished batch of collections stay for as long as its offers. Thread-safe.
 */
final class Offers {
    private final long mostResultBytes;
    private final Changes changes;
    private final Map<Integer, Offer> open = new HashMap<>();
    private final SequencedMap<Integer, Whole> whole = new LinkedHashMap<>();
    private final List<Finished> finished = new ArrayList<>();
    private long resultBytes;

    private record Whole(Offer offer, int resultBytes) {}

    /** @param spared those of its spill files that only the offers need */
    private record Finished(BitSet stretches, Set<Path> spillFiles, Set<Path> spared) {}

    /** @param mostResultBytes past this the oldest offers go. Only large multikey witnesses come near it */
    Offers(long mostResultBytes, Changes changes) {
        this.mostResultBytes = mostResultBytes;
        this.changes = changes;
    }

    /** This member has begun to build it. */
    synchronized void open(int stretch, Offer offer) {
        open.put(stretch, offer);
        changes.signal();
    }

    /** This member has kept it. */
    void complete(int stretch, Offer offer, StretchResult result) {
        byte[] bytes = Records.toBytes(result);
        offer.add(new Offer.Result(bytes));
        synchronized (this) {
            Optional.ofNullable(open.remove(stretch))
                    .filter(other -> !other.equals(offer))
                    .ifPresent(other -> other.add(new Offer.Withdrawn()));
            whole.put(stretch, new Whole(offer, bytes.length));
            resultBytes += bytes.length;
            while (resultBytes > mostResultBytes) {
                remove(whole.firstEntry().getKey());
            }
        }
        changes.signal();
    }

    synchronized void withdrawOpen() {
        open.values().forEach(offer -> offer.add(new Offer.Withdrawn()));
        open.clear();
        changes.signal();
    }

    /** Before the files are cut back or deleted. */
    synchronized void withdrawAll() {
        withdrawOpen();
        whole.clear();
        finished.clear();
        resultBytes = 0;
    }

    synchronized Optional<Offer> find(int stretch) {
        return Optional.ofNullable(whole.get(stretch))
                .map(Whole::offer)
                .or(() -> Optional.ofNullable(open.get(stretch)));
    }

    synchronized BitSet whole() {
        return setOf(whole.keySet());
    }

    synchronized BitSet open() {
        return setOf(open.keySet());
    }

    /** They are those of one batch of collections, whose tables are about to be finished. */
    synchronized void outlast(BitSet stretches) {
        finished.add(new Finished(
                stretches,
                stretches.stream()
                        .mapToObj(this::find)
                        .flatMap(Optional::stream)
                        .flatMap(Offer::spillFiles)
                        .collect(Collectors.toSet()),
                new HashSet<>()));
    }

    /** Given the names of the files that the saved progress needs, returns those of all that must stay. */
    synchronized Set<String> withSpared(Set<String> needed) {
        Set<String> names = new HashSet<>(needed);
        for (Finished batch : finished) {
            batch.spillFiles.stream()
                    .filter(file -> names.add(file.getFileName().toString()))
                    .forEach(batch.spared::add);
        }
        return names;
    }

    /** Withdraws the offers of each finished batch that has spared files and fails the test, and deletes those files. */
    synchronized void spareOnlyIf(Predicate<BitSet> isWanted) {
        for (Finished batch : List.copyOf(finished)) {
            if (!batch.spared.isEmpty() && !isWanted.test(batch.stretches)) {
                finished.remove(batch);
                batch.stretches.stream().forEach(this::remove);
                batch.spared.forEach(file -> Io.run(() -> Files.deleteIfExists(file)));
                changes.signal();
            }
        }
    }

    private void remove(int stretch) {
        Whole removed = whole.remove(stretch);
        resultBytes -= removed == null ? 0 : removed.resultBytes;
    }

    private static BitSet setOf(Collection<Integer> numbers) {
        BitSet set = new BitSet();
        numbers.forEach(set::set);
        return set;
    }
}
