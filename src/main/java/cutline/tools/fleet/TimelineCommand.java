package cutline.tools.fleet;

import com.mongodb.client.model.Filters;
import cutline.cli.ClusterOption;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.mongo.Cluster;
import java.util.List;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "timeline",
        description = "An operation's events, each with its milliseconds since 1970 on the config primary.")
final class TimelineCommand implements Runnable {
    @Mixin
    Output output;

    @Mixin
    ClusterOption cluster;

    @Parameters(paramLabel = "ID", description = "A backup or restore, 'log' or 'compaction'.")
    String id;

    private record Moment(long millis, String what) {}

    @Override
    public void run() {
        try (Cluster connected = cluster.connect()) {
            List<Moment> moments =
                    ConfigPrimary.of(connected)
                            .inserts(Filters.or(Filters.eq("o.job", id), Filters.eq("o.value.id", id)))
                            .stream()
                            .map(entry ->
                                    new Moment(entry.getDateTime("wall").getValue(), describe(entry.getDocument("o"))))
                            .toList();
            output.result(
                    Json.object(
                            "moments",
                            moments.stream()
                                    .map(at -> Json.object("millis", at.millis(), "what", at.what()))
                                    .toList()),
                    moments.stream().map(at -> at.millis() + " " + at.what()).collect(Collectors.joining("\n")));
        }
    }

    private static String describe(BsonDocument row) {
        return row.containsKey("message")
                ? row.getString("source").getValue() + " "
                        + row.getString("message").getValue()
                : "wrote " + row.getString("_id").getValue();
    }
}
