package cutline.restore.files;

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
import cutline.run.Cursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bson.BsonDocument;

/** Puts the first documents of each collection through a group's {@link SampleCheck}, while its members build. */
public final class SampledKeys {
    private static final int DOCUMENTS_IN_ALL = 2_000;
    private static final int LEAST_DOCUMENTS = 16;
    private static final int MOST_BYTES = 1 << 20;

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
        List<byte[]> sample = first(past, choice.collection().source(), parts, documentsEach);
        List<BsonDocument> specs = new ArrayList<>(request.indexes());
        if (choice.isClustered()) {
            specs.add(choice.idIndex()); // The records' keys are made in the same way.
        }
        Map<String, String> reasons = new HashMap<>();
        for (BsonDocument spec : specs) {
            whyNot(spec, sample).ifPresent(why -> reasons.put(CatalogEntry.indexName(spec), why));
        }
        return reasons;
    }

    /** Up to {@code most} documents, as far as they fit in a command. */
    static List<byte[]> first(ClusterAt past, CollectionAt collection, List<Part> parts, int most) {
        List<byte[]> sample = new ArrayList<>();
        int bytes = 0;
        for (Part part : parts.subList(0, Math.min(1, parts.size()))) {
            try (Cursor<Folded> documents = past.documents(collection, part)) {
                while (sample.size() < most && bytes < MOST_BYTES && documents.hasNext()) {
                    byte[] document = documents.next().bytes();
                    bytes += document.length;
                    if (document.length <= MOST_BYTES) {
                        sample.add(document);
                    }
                }
            }
        }
        return sample;
    }

    private Optional<String> whyNot(BsonDocument spec, List<byte[]> sample) {
        try {
            return check.whyNot(spec, sample);
        } catch (Rejected rejected) {
            return Optional.of("in a trial " + rejected.getMessage());
        }
    }
}
