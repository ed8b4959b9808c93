package cutline.filebuild;

import static cutline.filebuild.StoredImages.SHARDS;
import static cutline.filebuild.StoredImages.indexes;
import static cutline.filebuild.StoredImages.request;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.bson.Fields;
import cutline.bson.Fingerprint;
import cutline.bson.RawDocument;
import cutline.filebuild.BuiltCollection.GivenUp;
import cutline.past.ClusterAt;
import cutline.past.Reading;
import cutline.run.RunReader;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.bson.BsonDocument;

/** Stored collections for the tests of builds that are split among members. */
final class Parcels {
    static final StoreAddress ADDRESS = new StoreAddress("bucket", "", "http://127.0.0.1");
    static final List<String> LEFT = SHARDS.subList(0, 1);
    static final List<BsonDocument> INDEXES = indexes(
            "{v: 2, key: {code: 1}, name: 'code', unique: true}",
            "{v: 2, key: {tags: 1, side: -1}, name: 'tags'}",
            "{v: 2, key: {'box.$**': 1}, name: 'box'}");

    private Parcels() {}

    /** @param expected by name, where that is not {@code many} */
    record EveryKind(
            BuildRequest request,
            Map<String, List<BsonDocument>> expected,
            List<BsonDocument> many,
            List<BsonDocument> inserted) {
        void check(Path folder, BuiltFiles files) {
            for (BuiltCollection built : files.collections()) {
                FileContents contents = FileContents.checked(folder, built);
                assertThat(contents.documents())
                        .as(built.name())
                        .isEqualTo(fingerprint(expected.getOrDefault(built.name(), many), false));
                assertThat(built.givenUp())
                        .map(GivenUp::name)
                        .isEqualTo(built.name().equals("shop.unlisted") ? List.of("flat") : List.of());
            }
            assertThat(FileContents.checked(folder, files.collection("shop.capped"))
                            .inOrder())
                    .isEqualTo(fingerprint(inserted, true));
        }
    }

    static EveryKind everyKind(ObjectStore store, Random random) {
        List<BsonDocument> many = parcels(12_000);
        Map<String, List<BsonDocument>> expected = new LinkedHashMap<>();
        List<CollectionRequest> requests = new ArrayList<>();
        StoredImages images = new StoredImages().sharded("merged", many, many).sharded("clustered", many, many);
        requests.add(request("merged", SHARDS, INDEXES));
        requests.add(with(
                request("clustered", SHARDS, INDEXES.subList(1, 4)),
                "{clusteredIndex: {v: 2, key: {_id: 1}, name: '_id_', unique: true}}"));
        List<BsonDocument> inserted = new ArrayList<>(many);
        Collections.shuffle(inserted, random);
        images.capped("capped", inserted);
        requests.add(with(request("capped", LEFT, INDEXES), "{capped: true}"));
        // No server is there to list the keys of the one document that has points.
        images.unsharded("unlisted", many);
        requests.add(request("unlisted", LEFT, indexes("{v: 2, key: {'box.at': '2d'}, name: 'flat'}")));
        for (int i = 0; i < 20; i++) {
            images.sharded("small" + i, parcels(i * i), parcels(i * i));
            requests.add(request("small" + i, SHARDS, INDEXES));
            expected.put("shop.small" + i, parcels(i * i));
        }
        requests.add(CollectionRequest.holding("given", parcels(3).reversed()));
        expected.put("given", parcels(3));
        images.writeTo(store);
        BuildRequest request = new BuildRequest(ADDRESS, StoredImages.TIME, null, requests);

        return new EveryKind(request, expected, many, inserted);
    }

    static BuildPlan plan(ObjectStore store, BuildRequest request, long pieceBytes) {
        ClusterAt cluster =
                Reading.at(Reading.underWay(new Archive(store)), request.time(), null, new RunReader(store));
        return StretchPlanner.plan(cluster, pieceBytes, SourceCollection.allOf(request.collections(), cluster));
    }

    static CollectionRequest with(CollectionRequest plain, String options) {
        return new CollectionRequest(
                plain.name(), plain.source(), List.of(), BsonDocument.parse(options), plain.indexes(), null, null);
    }

    /** A few have arrays, each path of which is in only some of the stretches. */
    static List<BsonDocument> parcels(int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> {
                    BsonDocument parcel = Fields.of(
                            "_id",
                            number,
                            "side",
                            number % 2,
                            "code",
                            "c" + number * 7919L % 100_003,
                            "note",
                            "x".repeat(200));
                    if (number % 5000 == 107) {
                        parcel.putAll(
                                Fields.of("box", Fields.of("sizes", List.of(1, 2), "of" + number, List.of(number))));
                    }
                    if (number == 11_111) {
                        parcel.putAll(Fields.of(
                                "tags",
                                List.of("a", "b"),
                                "box",
                                Fields.of("at", List.of(List.of(1, 1), List.of(2, 2)))));
                    }
                    return parcel;
                })
                .toList();
    }

    static Fingerprint fingerprint(List<BsonDocument> documents, boolean inOrder) {
        return Fingerprint.of(
                sum -> documents.forEach(each -> sum.accept(RawDocument.of(each).copy())), inOrder);
    }
}
