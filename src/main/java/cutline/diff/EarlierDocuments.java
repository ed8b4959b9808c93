package cutline.diff;

import com.google.common.collect.Lists;
import cutline.bson.SortKey;
import cutline.fold.Folded;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.RunRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;

/**
 * What one shard held under some changed keys at the time restored. The store reads a whole block for each, so a {@link
 * StandIn} is asked first. The store stays the judge: it checks a sample of every batch, and it answers for each key that
 * the stand-in lacks, unless the log too says that the document came later.
 */
record EarlierDocuments(GroupAt stored, StandIn standIn) {
    private static final int SAMPLES = 2;

    /** With fewer, the samples would read much of what the store needs for them all. */
    private static final int FEWEST_KEYS = 16;

    private static final int MOST_IDS_IN_A_READ = 250;

    /** @throws StandIn.Refuted perhaps after some visits */
    void visit(CollectionPair collection, List<KeyChange> sorted, BiConsumer<Key, byte[]> visitor) {
        SortedSet<Key> open = new TreeSet<>(Lists.transform(sorted, KeyChange::key));
        boolean cheapInStore = sorted.size() < FEWEST_KEYS
                || stored.collection(collection.uuid()).isEmpty();
        Map<Key, byte[]> samples = cheapInStore ? new HashMap<>() : askStandIn(collection, sorted, open, visitor);
        open.addAll(samples.keySet());
        if (open.isEmpty()) {
            return;
        }
        try (Cursor<Folded> documents = stored.lookup(List.copyOf(open))) {
            documents.forEachRemaining(document -> {
                if (!samples.containsKey(document.key())) {
                    visitor.accept(document.key(), document.bytes());
                } else if (Arrays.equals(samples.get(document.key()), document.bytes())) {
                    samples.remove(document.key());
                }
            });
        }
        if (!samples.isEmpty()) {
            throw new StandIn.Refuted(collection);
        }
    }

    /** Takes the keys that it settles out of {@code open}, and returns a random few of the documents that it visited. */
    private Map<Key, byte[]> askStandIn(
            CollectionPair collection, List<KeyChange> sorted, SortedSet<Key> open, BiConsumer<Key, byte[]> visitor) {
        List<Map.Entry<Key, byte[]>> samples = new ArrayList<>();
        int visited = 0;
        for (List<KeyChange> some : Lists.partition(sorted, idsInARead(open))) {
            List<KeyChange> asked = new ArrayList<>();
            List<byte[]> ids = new ArrayList<>();
            some.stream()
                    .filter(change -> !change.key().isLong())
                    .forEach(change -> SortKey.anyIdWith(change.key().id()).ifPresent(id -> {
                        asked.add(change);
                        ids.add(id);
                    }));
            Optional<Map<Key, byte[]>> found = ids.isEmpty() ? Optional.empty() : standIn.read(collection, ids);
            if (found.isEmpty()) {
                continue;
            }
            for (KeyChange change : asked) {
                byte[] document = found.get().get(change.key());
                if ((document == null) != change.beginsWithInsert()) {
                    continue;
                }
                open.remove(change.key());
                if (document != null) {
                    visitor.accept(change.key(), document);
                    offer(samples, Map.entry(change.key(), document), ++visited);
                }
            }
        }
        Map<Key, byte[]> byKey = new HashMap<>();
        samples.forEach(sample -> byKey.put(sample.getKey(), sample.getValue()));
        return byKey;
    }

    /** Reservoir sampling: each of the {@code count} so far has the same chance. */
    private static <T> void offer(List<T> samples, T latest, int count) {
        int place = ThreadLocalRandom.current().nextInt(count);
        if (samples.size() < SAMPLES) {
            samples.add(latest);
        } else if (place < SAMPLES) {
            samples.set(place, latest);
        }
    }

    /** It keeps a reply to a few megabytes, as a stored document is no larger than its block. */
    private int idsInARead(SortedSet<Key> keys) {
        int largest = stored.runsFor(new KeyRange(keys.first(), keys.last().next())).stream()
                .mapToInt(RunRef::largestBlock)
                .max()
                .orElse(1);
        return Math.clamp(2 * LargeDocuments.BYTES / largest, 1, MOST_IDS_IN_A_READ);
    }
}
