package cutline.diff;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoClient;
import cutline.archive.Archive;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.diff.RandomHistory.Seen;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.run.Key;
import cutline.run.RunReader;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The store gives the writes that a client saw, through migrations and changes of shard key. */
class DocumentWritesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static MongoClient client;
    private static RandomHistory history;
    private static ClusterTime start;
    private static ClusterTime end;

    @BeforeAll
    static void makeHistory() {
        sandbox = LAB.sandbox(
                ClusterSpec.sharded(2).members(1).mongodArguments("--setParameter=orphanCleanupDelaySecs=0"));
        client = sandbox.cluster().client();
        history = new RandomHistory(client, "a", "parcels", 120, Long.getLong("seed", 1));
        sandbox.init();
        sandbox.cli().json("backup");
        start = history.now();
        history.play(400, 8);
        history.refineShardKey();
        history.play(200, 4);
        end = history.now();
        sandbox.awaitRestorable(end);
    }

    @Test
    void anySpanHasTheWritesThatAClientSaw() {
        Random random = new Random(1);
        List<Seen> seen = history.seen();
        try (ObjectStore store = openStore()) {
            compare(store, new Span(start, end));
            for (int i = 0; i < 10; i++) {
                int first = random.nextInt(seen.size());
                int last = random.nextInt(first, seen.size());
                compare(store, new Span(seen.get(first).after(), seen.get(last).by()));
            }
        }
    }

    @Test
    void readingCanBeLimitedToEarlyWritesAndResumedAtAKey() {
        ClusterTime early = history.seen().get(5).by();
        try (ObjectStore store = openStore()) {
            DocumentWrites writes = writes(store, new Span(start, end));
            List<Write> all = writes.read(writes.range()).toList();
            Set<Key> touched = all.stream()
                    .filter(write -> !write.time().isAfter(early))
                    .map(Write::key)
                    .collect(Collectors.toSet());
            assertThat(describe(writes.read(writes.range(), early).toList()))
                    .containsAll(describe(all.stream()
                            .filter(write -> touched.contains(write.key()))
                            .toList()))
                    .hasSizeLessThan(all.size());
            Key middle = all.get(all.size() / 2).key();
            assertThat(describe(writes.read(writes.range().after(middle)).toList()))
                    .isEqualTo(describe(all.stream()
                            .filter(write -> write.key().compareTo(middle) > 0)
                            .toList()));
        }
    }

    private static void compare(ObjectStore store, Span span) {
        DocumentWrites writes = writes(store, span);
        List<Write> found = writes.read(writes.range()).toList();
        List<Seen> expected = history.seen().stream()
                .filter(each ->
                        !each.after().isBefore(span.from()) && !each.by().isAfter(span.to()))
                .sorted(Comparator.comparingInt(Seen::id))
                .toList();
        assertThat(describe(found))
                .isEqualTo(expected.stream()
                        .map(each -> RandomHistory.json(each.was()) + " -> " + RandomHistory.json(each.now()))
                        .toList());
        for (int i = 0; i < found.size(); i++) {
            assertThat(found.get(i).time())
                    .isBetween(expected.get(i).after().next(), expected.get(i).by());
            assertThat(found.get(i).twin()).isFalse();
        }
    }

    private static List<String> describe(List<Write> writes) {
        return writes.stream()
                .map(write -> json(write.before()) + " -> " + json(write.after()))
                .toList();
    }

    private static String json(byte @Nullable [] document) {
        return RandomHistory.json(document == null ? null : new RawBsonDocument(document));
    }

    private static DocumentWrites writes(ObjectStore store, Span span) {
        return CollectionHistory.read(new Archive(store).view(), new RunReader(store), "a", "parcels", span)
                .requireOneCollection();
    }

    private static ObjectStore openStore() {
        return Stores.open(
                StoreAddress.parse(sandbox.store().url(), sandbox.store().endpoint()));
    }
}
