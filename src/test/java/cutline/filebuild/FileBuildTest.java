package cutline.filebuild;

import static cutline.filebuild.StoredImages.SHARDS;
import static cutline.filebuild.StoredImages.indexes;
import static cutline.filebuild.StoredImages.request;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.base.Budget;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.Fingerprint;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.filebuild.BuiltCollection.BuiltIndex;
import cutline.filebuild.BuiltCollection.GivenUp;
import cutline.filebuild.CollectionRequest.OwnedRanges;
import cutline.filebuild.FileBuild.Means;
import cutline.lab.generated.GeneratedRequest;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.past.CatalogSummary;
import cutline.past.ClusterAt;
import cutline.past.Reading;
import cutline.run.RunReader;
import cutline.store.MemoryStore;
import cutline.store.MissingObject;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.types.Decimal128;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileBuildTest {
    private static final StoreAddress ADDRESS = new StoreAddress("bucket", "", "http://127.0.0.1");
    private static final List<String> LEFT = SHARDS.subList(0, 1);
    private static final BsonDecimal128 UNWRITABLE = new BsonDecimal128(Decimal128.parse("1E-310"));
    private static final List<BsonDocument> INDEXES = indexes(
            "{v: 2, key: {code: 1}, name: 'code', unique: true}",
            "{v: 2, key: {tags: 1, side: -1}, name: 'tags'}",
            "{v: 2, key: {'box.size': 1}, name: 'size', sparse: true}");
    /** Small pieces, and progress saved as often as it can be. */
    private static final Means RESTLESS = new Means("snappy", new Budget(256 << 20, 3), 64 << 10, Duration.ZERO, 0);

    private static final Means USUAL = Means.of("snappy", new Budget(512 << 20, 4));

    @TempDir
    Path root;

    private final FailingStore store = new FailingStore();
    private int folders;

    /** Fails every ranged read once it has served so many. */
    private static final class FailingStore extends MemoryStore {
        private int readsLeft = Integer.MAX_VALUE;
        private Supplier<RuntimeException> fault = () -> new StoreUnavailable("down", new IOException());

        @Override
        public synchronized byte[] getRange(String key, long offset, int length) {
            if (key.contains("/run") && readsLeft-- <= 0) {
                throw fault.get();
            }
            return super.getRange(key, offset, length);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"40000-24-tiny", "40000-3-random-copied-small-tiny"})
    void buildsWhatABaseAndItsLayersComeToWithTheSameDigestWhateverTheMeans(String shape) {
        GeneratedStore generated = new GeneratedStore(StoreShape.parse(shape));
        generated.writeTo(store);
        BuildRequest request = new BuildRequest(ADDRESS, generated.end(), null, List.of(GeneratedRequest.shipments(3)));
        List<String> digests = new ArrayList<>();
        for (Means means :
                List.of(USUAL, new Means("zstd", new Budget(256 << 20, 4), 2 << 20, Duration.ofHours(1), 0))) {
            Path folder = newFolder();
            BuiltFiles built = new FileBuild(request, store, folder, means, new BuildMeter()).run();

            FileContents contents =
                    FileContents.checked(folder, built.collections().getFirst());
            assertThat(contents.documents()).isEqualTo(generated.expected());
            assertThat(contents.lastRecordId()).isLessThan(contents.documents().documents() * 3 / 2);
            assertThat(BuiltFiles.read(folder).orElseThrow().digest()).isEqualTo(built.digest());
            digests.add(built.digest());
        }
        assertThat(digests.getFirst()).isEqualTo(digests.getLast());
    }

    @Test
    void leavesOutOrphansAndJoinsTwoShardsWhoseIdsInterleave() {
        List<BsonDocument> all = documents(6000, FileBuildTest::parcel);
        new StoredImages().sharded("parcels", all, all).writeTo(store);

        assertHolds(RESTLESS, request("parcels", SHARDS, INDEXES), all);
        assertHolds(RESTLESS, request("parcels", LEFT, INDEXES), onSide(0, all));
        assertHolds(RESTLESS, request("parcels", List.of(), INDEXES), List.of());
    }

    @Test
    void doesNotReadAgainTheRoutingTablesThatWereReadAhead() {
        List<BsonDocument> all = documents(100, FileBuildTest::parcel);
        new StoredImages().sharded("parcels", all, all).writeTo(store);
        Archive archive = new Archive(store);
        CatalogSummary outline = CatalogSummary.of(ClusterAt.of(archive.view(), StoredImages.TIME));
        ClusterAt early = Reading.ahead(archive, StoredImages.TIME, LEFT.getFirst(), new RunReader(store));
        early.readAheadOfDocuments(LEFT.getFirst());
        store.delete("config/run0");
        BuildRequest request =
                new BuildRequest(ADDRESS, StoredImages.TIME, outline, List.of(request("parcels", LEFT, INDEXES)));

        Path folder = newFolder();
        BuiltFiles built = build(folder, USUAL.reusing(early), request);

        assertThat(FileContents.checked(folder, built.collections().getFirst()).documents())
                .isEqualTo(fingerprint(onSide(0, all)));
        assertThatThrownBy(() -> build(newFolder(), USUAL, request)).hasMessageContaining("config/run0");
    }

    @Test
    void theDigestChangesWithOneByteOfOneDocument() {
        List<BsonDocument> changed = new ArrayList<>(documents(100, FileBuildTest::parcel));
        new StoredImages().unsharded("parcels", changed).writeTo(store);
        changed.set(
                50,
                parcel(50).append("note", Fields.of("x", "x".repeat(199) + "y").get("x")));
        MemoryStore other = new MemoryStore();
        new StoredImages().unsharded("parcels", changed).writeTo(other);
        BuildRequest request = at(request("parcels", LEFT, INDEXES));

        assertThat(new FileBuild(request, other, newFolder(), USUAL, new BuildMeter())
                        .run()
                        .digest())
                .isNotEqualTo(build(newFolder(), USUAL, request).digest());
    }

    /** Release 0.3.1 gave this digest. Its members must agree with ours during an upgrade. */
    @Test
    void theDigestIsThatOfTheLastRelease() {
        List<BsonDocument> all = documents(6000, FileBuildTest::parcel);
        new StoredImages().sharded("parcels", all, all).unsharded("other", all).writeTo(store);
        BuildRequest request = at(
                request("parcels", SHARDS, INDEXES),
                request("other", LEFT, indexes("{v: 2, key: {'$**': 1}, name: 'all'}")));

        assertThat(build(newFolder(), RESTLESS, request).digest())
                .isEqualTo("63e815e215848c8d0edabeb4536d9a0bf79b161fef4f0f2a3a62e85681a0de1a");
    }

    @Test
    void refusesOneIdOnTwoShards() {
        new StoredImages()
                .sharded(
                        "parcels",
                        documents(3000, i -> parcel(2 * i)),
                        List.of(parcel(4321).append("_id", parcel(4320).get("_id"))))
                .writeTo(store);

        assertThatThrownBy(() -> build(newFolder(), USUAL, at(request("parcels", SHARDS, INDEXES))))
                .isInstanceOf(Refused.class)
                .hasMessage("shop.parcels had a document with one _id on each of two shards, and one shard"
                        + " cannot hold both; restore to as many shards as it had");
        assertThatThrownBy(() -> build(newFolder(), USUAL, at(clustered(SHARDS))))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("one _id on each of two shards");
    }

    @Test
    void failsOnEqualKeysOfOtherTypesInAUniqueIndex() {
        List<BsonDocument> all = List.of(Fields.of("_id", 1, "code", 7), Fields.of("_id", 2, "code", 7L));
        new StoredImages().unsharded("parcels", all).writeTo(store);

        assertThatThrownBy(() -> build(newFolder(), USUAL, at(request("parcels", LEFT, INDEXES))))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("E11000 duplicate key error collection: shop.parcels index: code")
                .hasMessageNotContaining("_id");
    }

    @Test
    void failsUnlessTheGroupOwnsJustWhatItIsGiven() {
        new StoredImages()
                .sharded("parcels", List.of(parcel(0)), List.of(parcel(1)))
                .writeTo(store);

        assertHolds(USUAL, owning(LEFT, 0, 1), List.of(parcel(0)));
        assertHolds(USUAL, owning(SHARDS, 0, 2), List.of(parcel(0), parcel(1)));
        for (CollectionRequest wrong : List.of(owning(LEFT, 1, 2), owning(LEFT, 0, 2), owning(SHARDS, 0, 1))) {
            assertThatThrownBy(() -> build(newFolder(), USUAL, at(wrong)))
                    .hasMessageContaining("would not be restored to the shard that owns it");
        }
    }

    @Test
    void givesUpOneIndexHalfWayAndKeepsTheOthers() {
        List<BsonDocument> all = new ArrayList<>(documents(6000, FileBuildTest::parcel));
        all.get(3000).append("tags", UNWRITABLE);
        new StoredImages().unsharded("parcels", all).writeTo(store);

        BuiltCollection built = assertHolds(RESTLESS, request("parcels", LEFT, INDEXES), all);

        assertThat(built.indexes()).map(BuiltIndex::name).containsExactly("_id_", "code", "size");
        assertThat(built.givenUp()).map(GivenUp::name).containsExactly("tags");
        assertThat(built.givenUp().getFirst().reason())
                .startsWith("a document has ")
                .doesNotContain("3000");
    }

    @Test
    void aCrashInOneIndexCostsNothingOnceAndThatIndexIfItRepeats() {
        List<BsonDocument> all = documents(3000, FileBuildTest::parcel);
        new StoredImages().unsharded("parcels", all).writeTo(store);
        List<BsonDocument> specs = new ArrayList<>(INDEXES);
        specs.add(BsonDocument.parse("{v: 2, key: {note: 1}, name: 'asks', collation: {locale: 'en'}}"));
        AtomicInteger crashes = new AtomicInteger(1);
        Means crashing = RESTLESS.asking(_ -> {
            if (crashes.getAndDecrement() > 0) {
                throw new ArrayIndexOutOfBoundsException("secret");
            }
            return Optional.empty();
        });

        assertThat(assertHolds(crashing, request("parcels", LEFT, specs), all).givenUp())
                .map(GivenUp::reason)
                .containsExactly("a document has keys that the server would not list");

        crashes.set(Integer.MAX_VALUE);
        BuiltCollection built = assertHolds(crashing, request("parcels", LEFT, specs), all);
        assertThat(built.indexes()).hasSameSizeAs(INDEXES);
        assertThat(built.givenUp()).map(GivenUp::name).containsExactly("asks");
        assertThat(built.givenUp().getFirst().reason())
                .contains("ArrayIndexOutOfBoundsException at FileBuildTest.java")
                .doesNotContain("secret");
    }

    @Test
    void aCrashOutsideItsIndexesCostsOneCollection() {
        List<BsonDocument> all = documents(100, FileBuildTest::parcel);
        new StoredImages().unsharded("parcels", all).unsharded("odd", all).writeTo(store);
        CollectionRequest odd = request("odd", LEFT, INDEXES);
        BsonDocument noTimeField = BsonDocument.parse("{timeseries: {timeField: 1}}");
        Path folder = newFolder();

        BuiltFiles built = build(
                folder,
                RESTLESS,
                at(
                        new CollectionRequest(odd.name(), odd.source(), List.of(), noTimeField, List.of(), null, null),
                        request("parcels", LEFT, INDEXES)));

        assertThat(built.collection("shop.odd").givenUp().getFirst().reason()).startsWith("its build met a bug");
        assertThat(FileContents.checked(folder, built.collection("shop.parcels"))
                        .documents())
                .isEqualTo(fingerprint(all));
    }

    @Test
    void givesUpACollectionWhoseIdsCannotBeWritten() {
        BsonDocument odd = Fields.of("_id", UNWRITABLE);
        new StoredImages().unsharded("parcels", List.of(parcel(1), odd)).writeTo(store);

        for (CollectionRequest request : List.of(request("parcels", LEFT, INDEXES), clustered(LEFT))) {
            assertThat(assertHolds(USUAL, request, List.of()).givenUp())
                    .map(GivenUp::name)
                    .containsExactly("_id_");
        }
    }

    @Test
    void buildsAClusteredCollectionFromOneShardOrTwo() {
        List<BsonDocument> all = documents(6000, FileBuildTest::parcel);
        new StoredImages().sharded("parcels", all, all).writeTo(store);

        assertHolds(RESTLESS, clustered(SHARDS), all);
        assertHolds(RESTLESS, clustered(LEFT), onSide(0, all));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void numbersACappedCollectionInItsOrderThoughItsBuildIsInterrupted(boolean goesOnFromAnotherBase) {
        List<BsonDocument> all = documents(30_000, i -> parcel(i * 7919 % 30_011));
        new StoredImages().capped("parcels", all).writeTo(store);
        CollectionRequest plain = request("parcels", LEFT, INDEXES);
        BuildRequest capped = at(new CollectionRequest(
                plain.name(), plain.source(), List.of(), Fields.of("capped", true), INDEXES, null, null));
        Path folder = newFolder();
        build(newFolder(), RESTLESS, capped);
        store.readsLeft = (Integer.MAX_VALUE - store.readsLeft) - 1;
        assertThatThrownBy(() -> build(folder, RESTLESS, capped)).isInstanceOf(StoreUnavailable.class);
        store.readsLeft = Integer.MAX_VALUE;

        if (goesOnFromAnotherBase) {
            store.list("").forEach(object -> store.delete(object.key()));
            new StoredImages().begunEarlier().capped("parcels", all).writeTo(store);
        }

        BuiltCollection built = build(folder, RESTLESS, capped).collections().getFirst();

        FileContents contents = FileContents.checked(folder, built);
        assertThat(contents.inOrder())
                .isEqualTo(Fingerprint.of(
                        sum -> all.forEach(
                                each -> sum.accept(RawDocument.of(each).copy())),
                        true));
        assertThat(contents.lastRecordId()).isEqualTo(all.size());
        assertThat(folder.toFile().list((_, name) -> name.contains(".wt"))).hasSize(1 + INDEXES.size());
    }

    @Test
    void takesDocumentsOf16MegabytesAndKeysOfOne() {
        List<BsonDocument> all = documents(
                5, i -> Fields.of("_id", i, "code", (i + "k").repeat(500_000), "note", "n".repeat(i % 2 * 15_770_000)));
        new StoredImages().unsharded("parcels", all).writeTo(store);

        assertHolds(RESTLESS, request("parcels", LEFT, INDEXES), all);
    }

    @Test
    void onlyNamesALargeWitness() {
        List<BsonDocument> all =
                new ArrayList<>(documents(3000, i -> Fields.of("_id", i, "code", i, "note", "n".repeat(200))));
        all.getFirst()
                .putAll(Fields.of(
                        "tags", List.of("a"), "box", List.of(Fields.of("size", 1)), "note", "n".repeat(3_000_000)));
        all.getLast().putAll(Fields.of("tags", List.of("b")));
        new StoredImages().unsharded("parcels", all).writeTo(store);

        for (Means means : List.of(USUAL, RESTLESS)) {
            BuiltCollection built = assertHolds(means, request("parcels", LEFT, INDEXES), all);

            assertThat(built.witnesses())
                    .map(witness -> witness.getData().length)
                    .allMatch(bytes -> bytes < 1000);
            assertThat(built.indexes()).map(BuiltIndex::name).containsExactly("_id_", "code", "tags", "size");
            assertThat(built.givenUp()).isEmpty();
            assertThat(built.largeWitnesses())
                    .map(LargeWitness::id)
                    .containsExactly(SortKey.ofId(RawDocument.of(all.getFirst()).copy()));
        }
    }

    @Test
    void buildsHundredsOfSmallCollectionsAndOneThatIsNotInTheBackup() {
        StoredImages images = new StoredImages();
        List<CollectionRequest> requests = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            images.unsharded("c" + i, documents(i % 20, FileBuildTest::parcel));
            requests.add(request(
                    "c" + i, LEFT, indexes("{v: 2, key: {code: 1}, name: 'a'}", "{v: 2, key: {tags: 1}, name: 'b'}")));
        }
        requests.add(CollectionRequest.holding("given", List.of(parcel(1), parcel(0))));
        images.writeTo(store);
        Path folder = newFolder();

        BuiltFiles built = build(folder, USUAL, at(requests.toArray(CollectionRequest[]::new)));

        assertThat(built.collections()).hasSize(301);
        for (int i = 0; i <= 300; i++) {
            assertThat(FileContents.checked(folder, built.collections().get(i)).documents())
                    .isEqualTo(fingerprint(documents(i < 300 ? i % 20 : 2, FileBuildTest::parcel)));
        }
    }

    @Test
    void goesOnFromSavedProgressWhateverWasWrittenAfterIt() throws IOException {
        List<BsonDocument> all = documents(60_000, FileBuildTest::parcel);
        new StoredImages().sharded("parcels", all, all).unsharded("other", all).writeTo(store);
        BuildRequest request = at(request("parcels", SHARDS, INDEXES), request("other", LEFT, INDEXES));
        Means means = new Means("snappy", new Budget(128 << 20, 2), 1 << 20, Duration.ZERO, 0);
        store.readsLeft = 1_000_000;
        String digest = build(newFolder(), means, request).digest();
        int reads = 1_000_000 - store.readsLeft;
        Path folder = newFolder();
        int interruptions = 0;

        while (BuiltFiles.read(folder).isEmpty()) {
            // No run gets enough reads to do it all, so only saved progress can end this.
            store.readsLeft = reads * 3 / 4;
            try {
                build(folder, means, request);
            } catch (StoreUnavailable _) {
                assertThat(++interruptions).isLessThan(20);
                appendRubbish(folder);
            }
        }

        BuiltFiles built = BuiltFiles.read(folder).orElseThrow();
        assertThat(interruptions).isPositive();
        assertThat(built.digest()).isEqualTo(digest);
        built.collections()
                .forEach(each -> assertThat(FileContents.checked(folder, each).documents())
                        .isEqualTo(fingerprint(all)));
    }

    @Test
    void aWildcardIndexHasEachArrayPathOnceWhateverTheThreadsAndInterruptions() {
        List<BsonDocument> all = documents(60_000, FileBuildTest::parcel);
        new StoredImages().unsharded("parcels", all).writeTo(store);
        BuildRequest request = at(request("parcels", LEFT, indexes("{v: 2, key: {'$**': 1}, name: 'all'}")));
        Means means = new Means("snappy", new Budget(128 << 20, 2), 1 << 20, Duration.ZERO, 0);
        store.readsLeft = 1_000_000;
        String digest = build(newFolder(), means, request).digest();
        store.readsLeft = 1_000_000 - store.readsLeft - 1;
        Path folder = newFolder();
        assertThatThrownBy(() -> build(folder, means, request)).isInstanceOf(StoreUnavailable.class);
        store.readsLeft = Integer.MAX_VALUE;

        BuiltFiles built = build(folder, USUAL, request);

        assertThat(built.digest()).isEqualTo(digest);
        assertThat(built.collections().getFirst().givenUp()).isEmpty();
        assertThat(FileContents.checked(folder, built.collections().getFirst()).documents())
                .isEqualTo(fingerprint(all));
    }

    @Test
    void aWildcardIndexTakesAnyNumberOfArrayPaths() {
        List<BsonDocument> all = documents(
                100_000, i -> Fields.of("_id", i, "own", Fields.of("a field of customer " + i % 70_000, List.of(i))));
        new StoredImages().unsharded("parcels", all).writeTo(store);
        CollectionRequest request = request("parcels", LEFT, indexes("{v: 2, key: {'own.$**': 1}, name: 'own'}"));

        BuiltCollection built = assertHolds(USUAL, request, all);

        assertThat(built.givenUp()).isEmpty();
        assertThat(built.indexes().getLast().table().entries()).isEqualTo(170_000);
    }

    @Test
    void takesAFreshViewWhenAnObjectHasBeenReplaced() {
        List<BsonDocument> all = documents(20_000, FileBuildTest::parcel);
        new StoredImages().unsharded("parcels", all).writeTo(store);
        CollectionRequest request = request("parcels", LEFT, INDEXES);
        store.readsLeft = 1_000_000;
        assertHolds(RESTLESS, request, all);
        store.readsLeft = 1_000_000 - store.readsLeft - 2;
        store.fault = () -> {
            store.readsLeft = Integer.MAX_VALUE;
            return new MissingObject("replaced");
        };

        assertHolds(RESTLESS, request, all);

        assertThat(store.readsLeft).isGreaterThan(1_000_000);
    }

    @Test
    void startsAgainForAnotherRequestOrIfAFileIsGone() throws IOException {
        new StoredImages()
                .unsharded("a", List.of(parcel(1)))
                .unsharded("b", List.of(parcel(2)))
                .writeTo(store);
        Path folder = newFolder();
        build(folder, USUAL, at(request("a", LEFT, INDEXES)));

        BuiltCollection other =
                build(folder, USUAL, at(request("b", LEFT, INDEXES))).collection("shop.b");
        Files.delete(folder.resolve(other.records().file()));
        other = build(folder, USUAL, at(request("b", LEFT, INDEXES))).collection("shop.b");

        assertThat(FileContents.checked(folder, other).documents()).isEqualTo(fingerprint(List.of(parcel(2))));
    }

    @Test
    void stopsShortOfFillingTheDiskAndDeletesItsFiles() {
        new StoredImages()
                .unsharded("parcels", documents(100, FileBuildTest::parcel))
                .writeTo(store);
        Means means = new Means("snappy", USUAL.budget(), 1 << 20, Duration.ZERO, Long.MAX_VALUE);
        Path folder = newFolder();

        assertThatThrownBy(() -> build(folder, means, at(request("parcels", LEFT, INDEXES))))
                .isInstanceOf(Failure.class)
                .hasMessageStartingWith("the disk that holds " + folder + " filled up");
        assertThat(folder.toFile().list()).containsExactly("build.lock");
    }

    private BuiltCollection assertHolds(Means means, CollectionRequest request, List<BsonDocument> expected) {
        Path folder = newFolder();
        BuiltCollection built = build(folder, means, at(request)).collections().getFirst();
        assertThat(FileContents.checked(folder, built).documents()).isEqualTo(fingerprint(expected));
        assertThat(folder.toFile().list((_, name) -> name.contains(".wt")))
                .hasSize(1 + built.indexes().size());
        return built;
    }

    private BuiltFiles build(Path folder, Means means, BuildRequest request) {
        return new FileBuild(request, store, folder, means, new BuildMeter()).run();
    }

    private Path newFolder() {
        return root.resolve("build" + folders++);
    }

    private static void appendRubbish(Path folder) throws IOException {
        byte[] rubbish = new byte[5000];
        new Random(1).nextBytes(rubbish);
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file :
                    files.filter(each -> each.toString().contains(".wt")).toList()) {
                Files.write(file, rubbish, StandardOpenOption.APPEND);
            }
        }
    }

    private static BuildRequest at(CollectionRequest... collections) {
        return new BuildRequest(ADDRESS, StoredImages.TIME, null, List.of(collections));
    }

    private static CollectionRequest owning(List<String> shards, int fromRange, int toRange) {
        CollectionRequest plain = request("parcels", shards, INDEXES);
        OwnedRanges owned = new OwnedRanges(StoredImages.SHARD_KEY, StoredImages.RANGES.subList(fromRange, toRange));
        return new CollectionRequest(plain.name(), plain.source(), List.of(), plain.options(), INDEXES, owned, null);
    }

    private static CollectionRequest clustered(List<String> shards) {
        CollectionRequest plain = request("parcels", shards, INDEXES);
        BsonDocument options =
                BsonDocument.parse("{clusteredIndex: {v: 2, key: {_id: 1}, name: '_id_', unique: true}}");
        return new CollectionRequest(
                plain.name(), plain.source(), List.of(), options, INDEXES.subList(1, 4), null, null);
    }

    private static BsonDocument parcel(int number) {
        BsonDocument parcel = Fields.of(
                "_id", number, "side", number % 2, "code", "c" + number * 7919L % 100_003, "note", "x".repeat(200));
        if (number % 1000 == 7) {
            parcel.putAll(Fields.of("tags", List.of("a", number), "box", List.of(Fields.of("size", number))));
        }
        if (number == 5555) {
            parcel.putAll(Fields.of("box", Fields.of("size", List.of(1, 2))));
        }
        return parcel;
    }

    private static List<BsonDocument> documents(int count, IntFunction<BsonDocument> make) {
        return IntStream.range(0, count).mapToObj(make).toList();
    }

    private static List<BsonDocument> onSide(int side, List<BsonDocument> documents) {
        return documents.stream()
                .filter(document -> document.getInt32("side").getValue() == side)
                .toList();
    }

    private static Fingerprint fingerprint(List<BsonDocument> documents) {
        return Fingerprint.of(
                sum -> documents.forEach(each -> sum.accept(RawDocument.of(each).copy())), false);
    }
}
