package cutline.restore.preview;

import cutline.base.Parallel;
import cutline.base.Units;
import cutline.past.CollectionAt;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.schema.TtlRules;
import cutline.restore.ttl.DueDocuments;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.DoubleAdder;

/** Says for a plan how many of the restored documents are already past their TTL. Large collections are sampled. */
final class ExpiryForecast {
    private static final int AT_ONCE = 8;

    private ExpiryForecast() {}

    /** Under one heading, each collection that has a TTL rule. */
    static Map<String, List<String>> of(Hosts hosts, Request request, DesiredState desired, Sizes sizes) {
        List<Planned> expiring = desired.collections().stream()
                .filter(collection -> !TtlRules.rulesOf(collection.source()).isEmpty())
                .sorted(Comparator.comparingLong(
                        collection -> sizes.of(collection.source()).bytes()))
                .toList();
        if (expiring.isEmpty()) {
            return Map.of();
        }
        DocumentSamples samples = new DocumentSamples(desired.past(), sizes);
        return Map.of(
                request.keepTtlPaused()
                        ? "TTL expiry stays paused until 'cutline resume-ttl'"
                        : "TTL expiry resumes after the restore",
                Parallel.map(AT_ONCE, expiring, collection -> {
                    CollectionAt source = collection.source();
                    DueDocuments due = new DueDocuments(hosts.router(), source.options(), source.indexesAnywhere());
                    return collection.name().visible() + " (" + describe(samples, source, due) + ")";
                }));
    }

    private static String describe(DocumentSamples samples, CollectionAt collection, DueDocuments rules) {
        DoubleAdder due = new DoubleAdder();
        DocumentSamples.Read read = samples.visit(collection, (batch, weight) -> due.add(weight * rules.count(batch)));
        String count = Units.count(Math.round(due.sum()), collection.isTimeSeries() ? "bucket" : "document");
        return switch (read) {
            case ALL -> count + " already due";
            case A_SAMPLE -> "about " + count + " already due";
            case NOTHING -> "some may be due already";
        };
    }
}
