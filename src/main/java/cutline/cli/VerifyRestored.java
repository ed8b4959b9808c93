package cutline.cli;

import com.google.common.collect.Lists;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.base.Units;
import cutline.bson.Fingerprint;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.cli.output.ProgressLine;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.restore.Restores;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.preflight.ChosenNames;
import cutline.restore.verify.SourceComparison;
import cutline.restore.verify.SourceComparison.Compared;
import cutline.store.FreshView;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.bson.BsonDocument;

/** {@code verify --time}: compares the cluster, as it is now, with a store at that time. */
record VerifyRestored(StoreOption store, NameOptions names, Output output) {
    /** Returns the exit status. */
    int run(ClusterTime typed) {
        Optional<StoreAddress> named = store.checkedFrom();
        Clock clock = new SystemClock();
        Duration start = clock.uptime();
        try (Cluster cluster = store.cluster().connect();
                OpenStores stores = new OpenStores(store.cluster())) {
            StoreAddress from = named.map(stores::pin).orElse(null);
            Restores restores = Restores.forOne(cluster, stores, clock);
            ClusterTime time = TypedTime.settle(restores.source(from), typed, output);
            Scope scope = Failovers.read(() -> names.scope(restores, from, time, _ -> null));
            Request request = new Request(
                    time,
                    from,
                    scope,
                    Request.Method.LOAD,
                    List.of(),
                    false,
                    false,
                    false,
                    cluster.connector().hosts());
            SourceComparison.Findings findings;
            try (ProgressLine progress = output.progress()) {
                findings = FreshView.retrying(() -> {
                    SourceComparison comparison = restores.comparison(request);
                    ChosenNames.requireExisted(comparison.desired(), Optional.empty());
                    return comparison.run(
                            name -> progress.update("comparing " + name, 0, 0),
                            (done, total) -> progress.update("comparing the large collections", done, total));
                });
            }
            return report(request, findings, clock.since(start));
        }
    }

    private int report(Request request, SourceComparison.Findings findings, Duration took) {
        List<Compared> compared = findings.compared();
        List<String> differences = compared.stream()
                .flatMap(each -> each.differences().stream().map(difference -> each.name() + ": " + difference))
                .toList();
        List<Compared> equal =
                compared.stream().filter(each -> each.differences().isEmpty()).toList();
        long documents = equal.stream()
                .map(Compared::stored)
                .filter(Objects::nonNull)
                .mapToLong(Fingerprint::documents)
                .sum();
        List<String> excluded = request.scope().except();
        List<String> lines = new ArrayList<>();
        lines.add("Equal to the backup at %s: %d of %d collections and views, with %s."
                .formatted(
                        request.time().describe(), equal.size(), compared.size(), Units.count(documents, "document")));
        excluded.forEach(name -> lines.add("Not compared: " + name + ": it is excluded"));
        differences.forEach(difference -> lines.add("DIFFERENT: " + difference));
        output.result(
                Json.object(
                        "state",
                        differences.isEmpty() ? "done" : "failed",
                        "time",
                        request.time(),
                        "seconds",
                        took.toMillis() / 1000.0,
                        "documents",
                        documents,
                        "collections",
                        Lists.transform(compared, VerifyRestored::json),
                        "sharesByAgents",
                        findings.byAgents(),
                        "excluded",
                        excluded,
                        "differences",
                        differences),
                String.join("\n", lines));
        return differences.isEmpty() ? ExitStatus.DONE : ExitStatus.FAILED;
    }

    private static BsonDocument json(Compared compared) {
        BsonDocument json = Json.object(
                "name", compared.name(), "equal", compared.differences().isEmpty());
        Fingerprint stored = compared.stored();
        if (stored != null) {
            json.putAll(Json.object(
                    "documents",
                    stored.documents(),
                    "bytes",
                    stored.bytes(),
                    "digest",
                    HexFormat.of().toHexDigits(stored.hash())));
        }
        return json;
    }
}
