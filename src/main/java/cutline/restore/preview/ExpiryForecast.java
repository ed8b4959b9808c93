package cutline.restore.preview;

import cutline.base.Parallel;
import cutline.base.Units;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.schema.TtlRules;
import cutline.restore.ttl.DueDocuments;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Says for a plan how many of the restored documents are already past their TTL. Large collections are sampled. */
final class ExpiryForecast {
    private static final long BYTES_IN_ALL = 64 << 20;
    private static final long MOST_BYTES_OF_ONE = 8 << 20;

    /** Ids often follow time, so a sample is spread over the key range. */
    private static final int PLACES = 32;

    private static final int AT_ONCE = 8;

    private ExpiryForecast() {}

    /** Under one heading, each collection that has a TTL rule. */
    static Map<String, List<String>> of(Hosts hosts, Request request, DesiredState desired) {
        List<Planned> expiring = desired.collections().stream()
                .filter(collection -> !TtlRules.rulesOf(collection.source()).isEmpty())
                .toList();
        if (expiring.isEmpty()) {
            return Map.of();
        }
        long budget = Math.min(MOST_BYTES_OF_ONE, BYTES_IN_ALL / expiring.size());
        return Map.of(
                request.keepTtlPaused()
                        ? "TTL expiry stays paused until 'cutline resume-ttl'"
                        : "TTL expiry resumes after the restore",
                Parallel.map(AT_ONCE, expiring, collection -> {
                    CollectionAt source = collection.source();
                    DueDocuments due = new DueDocuments(hosts.router(), source.options(), source.indexesAnywhere());
                    return collection.name().visible() + " (" + describe(desired.past(), source, due, budget) + ")";
                }));
    }

    private static String describe(ClusterAt past, CollectionAt collection, DueDocuments rules, long budget) {
        long share = Math.max(1, budget / collection.parts().size());
        int places = Math.max(1, PLACES / collection.parts().size());
        double due = 0;
        boolean sampled = false;
        for (Part part : collection.parts()) {
            KeyRange whole = KeyRange.of(part.uuid());
            long bytes = past.estimateBytes(part);
            List<KeyRange> pieces = bytes <= share
                    ? List.of(whole)
                    : whole.cutAt(past.group(part).splitPoints(whole, bytes / places));
            for (KeyRange piece : pieces) {
                try (Cursor<Folded> documents = past.documents(collection, part, piece)) {
                    List<byte[]> sample = new ArrayList<>();
                    long read = 0;
                    while (documents.hasNext() && read <= share / pieces.size()) {
                        sample.add(documents.next().bytes());
                        read += sample.getLast().length;
                    }
                    boolean more = documents.hasNext();
                    due += rules.count(sample) * (more ? Math.max(1, (double) bytes / pieces.size() / read) : 1);
                    sampled |= more;
                }
            }
        }
        return (sampled ? "about " : "")
                + Units.count(Math.round(due), collection.isTimeSeries() ? "bucket" : "document") + " already due";
    }
}
