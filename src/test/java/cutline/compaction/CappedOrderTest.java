package cutline.compaction;

import static cutline.run.Runs.collection;
import static cutline.run.Runs.documentKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Epoch;
import cutline.archive.GroupView;
import cutline.archive.LogState;
import cutline.archive.Manifest;
import cutline.archive.Outcome;
import cutline.archive.RunSet;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.chain.ChainWriter;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.past.GroupAt;
import cutline.past.InsertionOrder;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.store.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Inserts that share a time keep their order in the log, in a compacted base, and in an earlier release's base. */
class CappedOrderTest {
    private static final String GROUP = ModelGroup.PLAIN.id();
    private static final CatalogEntry CAPPED =
            new CatalogEntry("db", "c", collection(0), BsonDocument.parse("{capped: true}"), List.of());
    private static final CatalogEntry PLAIN = new CatalogEntry("db", "p", collection(1), new BsonDocument(), List.of());
    private static final ClusterTime COPIED = at(0);
    private static final ClusterTime COMPACTED = at(4);
    private static final ClusterTime END = at(9);
    private static final List<Key> ORDER = keys(9, 8, 7, 3, 4, 5, 2, 1, 6, 0);

    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private final RunReader reader = new RunReader(store);

    @BeforeEach
    void storeAnImageAndItsLog() {
        archive.ledger().register(ModelGroup.PLAIN);
        Base copy = base(
                "copy",
                COPIED,
                List.of(
                        image(CAPPED.key(), COPIED, 0, CAPPED.toBytes()),
                        image(PLAIN.key(), COPIED, 0, PLAIN.toBytes()),
                        image(documentKey(0, 9), COPIED, 0, Runs.document(9)),
                        image(documentKey(0, 8), COPIED, 1, Runs.document(8))));
        archive.begin("full");
        archive.decide(new Outcome("full", COPIED, null, COPIED.instant(), true, 0, 0, 0, List.of(copy)));

        ChainWriter<LogState, RunRef> log = archive.log(GROUP).takeOver(1, "test");
        // Document 5 goes and comes again within its entry. The entries' times are closer than their ordinals.
        List<Version> early = inserts(at(1), 5, 7, 3, 4);
        early.add(new Version(documentKey(0, 5), at(1), 4, Kind.DELETE, new byte[0]));
        early.add(new Version(documentKey(0, 5), at(1), 5, Kind.INSERT, Runs.document(5)));
        early.addAll(inserts(at(2), 2, 1));
        early.add(new Version(documentKey(1, 0), at(2), 2, Kind.INSERT, Runs.document(0)));
        early.add(new Version(documentKey(0, 7), at(3), 0, Kind.REPLACE, Runs.document(7)));
        slice(log, early, COMPACTED);
        slice(log, inserts(at(5), 6, 0), END);
    }

    @Test
    void theLogGivesTheOrder() {
        assertThat(order(view().sourcesAt(END))).isEqualTo(ORDER);
    }

    @Test
    void aCompactedBaseKeepsItWithoutTheLog() {
        Sources first = alone("first", compact(view().sourcesAt(COMPACTED)), COMPACTED);
        assertThat(order(first)).isEqualTo(ORDER.subList(0, 8));

        Sources withLog = new Sources(first.base(), COMPACTED, view().logRuns(COMPACTED, END), END);
        assertThat(order(withLog)).isEqualTo(ORDER);
        assertThat(order(alone("second", compact(withLog), END))).isEqualTo(ORDER);
    }

    /** Readers drop the logged versions at or before a base's start. */
    @Test
    void anEarlierReleaseFindsTheImagesThatItWouldHaveWritten() {
        List<Version> written = compact(view().sourcesAt(COMPACTED));
        assertThat(written.stream().filter(version -> version.kind() == Kind.IMAGE))
                .usingRecursiveFieldByFieldElementComparator()
                .containsExactlyElementsOf(imagesWithoutInserts());
        assertThat(written)
                .isSorted()
                .filteredOn(version -> version.kind() != Kind.IMAGE)
                .allMatch(version -> version.key().collection().equals(CAPPED.uuid()))
                .noneMatch(version -> version.time().isAfter(COMPACTED));
    }

    @Test
    void aBaseThatDoesNotGiveTheOrderFailsTheReading() {
        assertThatThrownBy(() -> order(alone("images", imagesWithoutInserts(), COMPACTED)))
                .hasMessageContaining("in which order");
    }

    private static List<Version> imagesWithoutInserts() {
        List<Version> images = new ArrayList<>(List.of(
                image(CAPPED.key(), COMPACTED, 0, CAPPED.toBytes()),
                image(PLAIN.key(), COMPACTED, 0, PLAIN.toBytes()),
                image(documentKey(0, 9), COMPACTED, 0, Runs.document(9)),
                image(documentKey(0, 8), COMPACTED, 1, Runs.document(8)),
                image(documentKey(1, 0), COMPACTED, at(2).value(), Runs.document(0))));
        keys(7, 3, 4, 5).forEach(key -> images.add(image(key, COMPACTED, at(1).value(), documentOf(key))));
        keys(2, 1).forEach(key -> images.add(image(key, COMPACTED, at(2).value(), documentOf(key))));
        return images.stream().sorted().toList();
    }

    /** In two pieces, which cut the capped collection. */
    private List<Version> compact(Sources sources) {
        Images images = new Images(reader, sources);
        return KeyRange.ALL.cutAt(keys(4)).stream()
                .flatMap(piece -> images.versions(piece).toList().stream())
                .toList();
    }

    private List<Key> order(Sources sources) {
        return InsertionOrder.of(new GroupAt(store, sources).documents(KeyRange.of(CAPPED.uuid())))
                .map(Folded::key)
                .toList();
    }

    private GroupView view() {
        return archive.group(ModelGroup.PLAIN, archive.contents());
    }

    private Sources alone(String name, List<Version> base, ClusterTime time) {
        return new Sources(RunSet.of(List.of(Runs.put(store, name, base))), time, RunSet.of(List.of()), time);
    }

    private Base base(String name, ClusterTime time, List<Version> images) {
        RunRef run = Runs.put(store, name, images);
        store.putIfAbsent(name + "-manifest", Manifest.encode(List.of(run)));
        return new Base(GROUP, 1, time, time, name + "-manifest", run.rawBytes(), run.storedBytes());
    }

    private static RunRef slice(ChainWriter<LogState, RunRef> log, List<Version> versions, ClusterTime settled) {
        RunRef run = log.put(RunWriter.write(versions.stream().sorted().toList()));
        Epoch epoch = new Epoch(1, COPIED, settled, List.of(), null);
        log.commit(log.state().with(epoch, null, 0), List.of(run), List.of(run.object()));
        return run;
    }

    private static List<Version> inserts(ClusterTime time, int... ids) {
        List<Version> versions = new ArrayList<>();
        keys(ids).forEach(key -> versions.add(new Version(key, time, versions.size(), Kind.INSERT, documentOf(key))));
        return versions;
    }

    private static Version image(Key key, ClusterTime time, long ordinal, byte[] body) {
        return new Version(key, time, ordinal, Kind.IMAGE, body);
    }

    private static List<Key> keys(int... ids) {
        return IntStream.of(ids).mapToObj(id -> documentKey(0, id)).toList();
    }

    private static ClusterTime at(int increment) {
        return ClusterTime.of(ModelGroup.START, increment);
    }

    private static byte[] documentOf(Key key) {
        return Runs.document(IntStream.range(0, 10)
                .filter(id -> documentKey(0, id).equals(key))
                .findAny()
                .orElseThrow());
    }
}
