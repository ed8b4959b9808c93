package cutline.cli;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.mongodb.MongoException;
import cutline.base.Units;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.control.Control;
import cutline.control.RestoreSummary;
import cutline.control.Result;
import cutline.control.VerifiedCollections;
import cutline.control.VerifiedCollections.Verified;
import cutline.mongo.Failovers;
import java.util.List;
import java.util.Objects;
import org.bson.BsonDocument;

/** The evidence that a restore leaves, as text and as JSON. */
record RestoreReport(RestoreSummary summary, List<Verified> collections) {
    static RestoreReport of(Control control, Result result, RestoreSummary summary) {
        try {
            return new RestoreReport(
                    summary,
                    !result.done()
                            ? List.of()
                            : Failovers.read(VerifiedCollections.of(control, result.id())::value)
                                    .map(VerifiedCollections::collections)
                                    .orElse(List.of()));
        } catch (
                MongoException
                        unread) { // The restore may have removed this login, and its outcome must be told all the same.
            return new RestoreReport(summary, List.of());
        }
    }

    BsonDocument json() {
        BsonDocument json = json(summary);
        json.putAll(Json.object(
                "collections",
                Lists.transform(
                        collections,
                        each -> Json.object(
                                "name",
                                each.name(),
                                "verified",
                                Json.label(each.proof()),
                                "documents",
                                each.documents(),
                                "indexes",
                                each.indexes(),
                                "whyLoaded",
                                each.whyLoaded(),
                                "loadedOn",
                                each.loadedOn()))));
        return json;
    }

    /** Lines that follow others. */
    String text() {
        StringBuilder text =
                new StringBuilder("\n  It took " + Units.span(summary.took()) + ", by " + summary.method() + ".");
        Multimaps.index(collections, Verified::proof).asMap().forEach((proof, some) -> {
            boolean counted = some.stream().allMatch(each -> each.documents() != null);
            long documents = some.stream()
                    .mapToLong(each -> Objects.requireNonNullElse(each.documents(), 0L))
                    .sum();
            text.append("\n  Verified " + Units.count(some.size(), "collection")
                    + (counted ? " of " + Units.count(documents, "document") : "") + ": " + proof.meaning() + ".");
        });
        long partly =
                collections.stream().filter(each -> each.loadedOn() != null).count();
        if (partly > 0) {
            text.append("\n  Some shards loaded their part of " + Units.count(partly, "collection")
                    + " that the others wrote. --json names them.");
        }
        return text.toString();
    }

    /** For {@code list}. */
    static List<BsonDocument> json(List<Result> restores) {
        return restores.stream()
                .map(result -> {
                    BsonDocument json = Outcomes.json(result);
                    json.putAll(json(Objects.requireNonNull(result.restore())));
                    return json;
                })
                .toList();
    }

    /** For {@code list}: empty, or a table that follows others. */
    static String table(List<Result> restores) {
        Columns table = new Columns().row("RESTORE", "STATE", "TO", "TOOK", "BY", "OF");
        for (Result result : restores) {
            RestoreSummary summary = Objects.requireNonNull(result.restore());
            table.row(
                    result.id(),
                    Outcomes.state(result),
                    Objects.requireNonNull(result.time()).instant(),
                    Units.span(summary.took()),
                    summary.method(),
                    summary.scope() + (summary.from() == null ? "" : ", from " + summary.from()));
        }
        return restores.isEmpty() ? "" : "\n" + table;
    }

    private static BsonDocument json(RestoreSummary summary) {
        return Json.object(
                "scope",
                summary.scope(),
                "method",
                summary.method(),
                "from",
                summary.from(),
                "startedBy",
                summary.startedBy(),
                "startedAt",
                summary.startedAt().toString(),
                "seconds",
                summary.took().toMillis() / 1000.0,
                "forecastSeconds",
                summary.expected() == null ? null : summary.expected().total().toSeconds(),
                "blockedSeconds",
                summary.blocked() == null ? null : summary.blocked().toSeconds());
    }
}
