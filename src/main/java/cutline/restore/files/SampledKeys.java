package cutline.restore.files;

import com.google.common.base.Suppliers;
import cutline.filebuild.CollectionRequest;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.index.SampleCheck;
import cutline.mongo.Endpoint;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.DocumentSample;
import cutline.past.DocumentSample.Found;
import cutline.past.DocumentSample.Spot;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** Puts some documents of each collection through a group's {@link SampleCheck}, while its members build. */
public final class SampledKeys {
    private static final int DOCUMENTS_IN_ALL = 2_000;
    private static final int LEAST_DOCUMENTS = 16;
    private static final int MOST_BYTES = 1 << 20;
    private static final int MOST_READ_BYTES = 2 << 20;
    private static final int MOST_SPOTS = 8;
    private static final int USUAL_DOCUMENT_BYTES = 1000;

    private final ClusterAt past;
    private final SampleCheck check;
    private final int documentsEach;

    public SampledKeys(ClusterAt past, Endpoint group, int collections) {
        this.past = past;
        this.documentsEach = Math.max(LEAST_DOCUMENTS, DOCUMENTS_IN_ALL / Math.max(1, collections));
        this.check = new SampleCheck(command -> {
            List<byte[]> answers = new ArrayList<>();
            group.scan(Server.ADMIN, command, answers::add);
            return answers;
        });
    }

    /** The indexes of {@code request} whose entries must not be used, by name, each with the reason. */
    public Map<String, String> distrusted(FileChoice choice, List<Part> parts, CollectionRequest request) {
        Documents sample = sample(past, choice.collection().source(), parts, documentsEach);
        List<BsonDocument> specs = new ArrayList<>(request.indexes());
        if (choice.isClustered()) {
            specs.add(choice.idIndex()); // The records' keys are made in the same way.
        }
        Map<String, String> reasons = new HashMap<>();
        for (BsonDocument spec : specs) {
            // A document that no index would take may have been deleted, or mended, before the index was made.
            whyNot(spec, sample.quick())
                    .flatMap(why -> sample.quick().equals(sample.live().get())
                            ? Optional.of(why)
                            : whyNot(spec, sample.live().get()))
                    .ifPresent(why -> reasons.put(CatalogEntry.indexName(spec), why));
        }
        return reasons;
    }

    /**
     * @param quick may hold versions that were later updated or deleted
     * @param live what was there at the time to restore, which under many layers costs an index of each
     */
    record Documents(List<byte[]> quick, Supplier<List<byte[]>> live) {}

    /** Up to {@code most} documents, as far as they fit in a command. */
    static Documents sample(ClusterAt past, CollectionAt collection, List<Part> parts, int most) {
        if (parts.isEmpty()) {
            return new Documents(List.of(), List::of);
        }
        Part part = parts.getFirst();
        DocumentSample sample = new DocumentSample(past, List.of(new DocumentSample.Source(collection, part)));
        if (sample.storedBytes() <= MOST_READ_BYTES) {
            List<byte[]> first = firstOfSmall(past, collection, part, most);
            return new Documents(first, () -> first);
        }
        int count = Math.clamp(most / LEAST_DOCUMENTS, 1, MOST_SPOTS);
        List<Spot> spots =
                sample.spots(count).stream().flatMap(Optional::stream).toList();
        long bytesEach = Math.min(MOST_BYTES, (long) most * USUAL_DOCUMENT_BYTES) / count;
        Supplier<List<byte[]>> live = Suppliers.memoize(() -> fromEach(spots, spot -> spot.folded(bytesEach), most));
        boolean cheap = DocumentSample.bytesToFold(spots) <= MOST_READ_BYTES;
        return new Documents(cheap && !live.get().isEmpty() ? live.get() : fromEach(spots, Spot::stored, most), live);
    }

    /** A reader would fetch all of it ahead, and a crowd of these would so be fetched twice. */
    private static List<byte[]> firstOfSmall(ClusterAt past, CollectionAt collection, Part part, int most) {
        KeyRange head = past.group(part).narrowRange(Key.first(part.uuid()), (long) most * USUAL_DOCUMENT_BYTES);
        List<byte[]> first = first(past.documents(collection, part, head), most);
        return first.isEmpty() ? first(past.documents(collection, part), most) : first;
    }

    private static List<byte[]> fromEach(List<Spot> spots, Function<Spot, Found> reading, int most) {
        Stream<Folded> all = spots.stream()
                .flatMap(spot -> reading.apply(spot).documents().stream().limit(most / spots.size()));
        return first(Cursor.of(all.toList()), most);
    }

    private static List<byte[]> first(Cursor<Folded> documents, int most) {
        try (documents) {
            List<byte[]> first = new ArrayList<>();
            for (int bytes = 0; first.size() < most && bytes < MOST_BYTES && documents.hasNext(); ) {
                byte[] document = documents.next().bytes();
                bytes += document.length;
                if (document.length <= MOST_BYTES) {
                    first.add(document);
                }
            }
            return first;
        }
    }

    private Optional<String> whyNot(BsonDocument spec, List<byte[]> sample) {
        try {
            return check.whyNot(spec, sample);
        } catch (Rejected rejected) {
            return Optional.of("in a trial " + rejected.getMessage());
        }
    }
}
