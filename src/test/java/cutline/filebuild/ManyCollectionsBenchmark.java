package cutline.filebuild;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import cutline.base.Budget;
import cutline.generated.DistantStore;
import cutline.lab.load.ShipmentDocuments;
import cutline.lab.load.Tollmere;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDocument;

/** Times a build of many collections of 50 documents and three indexes each. {@code scripts/bench-build} runs it. */
public final class ManyCollectionsBenchmark {
    private static final int DOCUMENTS = 50;

    private ManyCollectionsBenchmark() {}

    /** Takes the number of collections, a folder, and how often to build. */
    public static void main(String[] arguments) throws IOException {
        Tollmere data = Tollmere.of(1, DOCUMENTS);
        List<BsonDocument> documents = IntStream.range(0, DOCUMENTS)
                .mapToObj(number -> ShipmentDocuments.shipment(data, number))
                .toList();
        List<BsonDocument> indexes = StoredImages.indexes(
                "{v: 2, key: {tracking: 1}, name: 'tracking'}", "{v: 2, key: {customer: 1}, name: 'customer'}");
        StoredImages images = new StoredImages();
        List<CollectionRequest> collections = new ArrayList<>();
        for (int i = 0; i < Integer.parseInt(arguments[0]); i++) {
            images.unsharded("c" + i, documents);
            collections.add(StoredImages.request("c" + i, StoredImages.SHARDS, indexes));
        }
        MemoryStore stored = new MemoryStore();
        images.writeTo(stored);
        BuildRequest request = new BuildRequest(
                new StoreAddress("none", "", "http://127.0.0.1"), StoredImages.TIME, null, collections);
        Path folder = Path.of(arguments[1]);
        for (int left = Integer.parseInt(arguments[2]); left > 0; left--) {
            DistantStore store = new DistantStore(stored, Duration.ofMillis(20));
            Stopwatch watch = Stopwatch.createStarted();
            BuiltFiles built = new FileBuild(
                            request, store, folder, FileBuild.Means.of("snappy", Budget.ofProcess()), new BuildMeter())
                    .run();
            System.out.printf("%d collections in %s, with %d requests%n", collections.size(), watch, store.requests());
            if (!built.collections().stream()
                    .allMatch(each ->
                            FileContents.checked(folder, each).documents().documents() == DOCUMENTS)) {
                throw new IllegalStateException("a collection lacks documents");
            }
            MoreFiles.deleteRecursively(folder);
        }
    }
}
