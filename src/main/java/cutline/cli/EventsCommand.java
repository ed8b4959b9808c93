package cutline.cli;

import cutline.cli.input.WrongUsage;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.control.Event;
import java.util.List;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "events",
        description = "Show what all the agents did, takeovers included.",
        footer = {"%nExamples:", "  cutline events 20270105-140307-3fa9c1", "  cutline events log --last 200"})
final class EventsCommand implements Runnable {
    private static final int USUAL_COUNT = 50;

    @Parameters(paramLabel = "ID", arity = "0..1", description = "An operation's id, 'log' or 'compaction'.")
    @Nullable
    String id;

    @Option(
            names = "--last",
            paramLabel = "N",
            description = "Only the newest N. Default: all of an ID's, or " + USUAL_COUNT + ".")
    @Nullable
    Integer last;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (last != null && last < 1) {
            throw new WrongUsage("--last must be at least 1");
        }
        List<Event> events = chosen(
                cluster.read(connected -> connected.control().cappedTables().events()));
        output.result(
                Json.object("events", events.stream().map(EventsCommand::json).toList()), text(events));
    }

    private List<Event> chosen(List<Event> all) {
        String job = id == null ? "" : id.strip();
        List<Event> events = all.stream()
                .filter(event -> job.isEmpty() || event.job().equals(job))
                .toList();
        int usual = job.isEmpty() ? USUAL_COUNT : events.size();
        return events.subList(Math.max(0, events.size() - (last == null ? usual : last)), events.size());
    }

    private String text(List<Event> events) {
        if (events.isEmpty()) {
            return id == null
                    ? "No events yet."
                    : "No events of '" + id + "' are kept; 'cutline events' shows the newest.";
        }
        Columns table = new Columns();
        for (Event event : events) {
            if (id == null) {
                table.row(event.at(), event.job(), event.source(), event.message());
            } else {
                table.row(event.at(), event.source(), event.message());
            }
        }
        return table.toString();
    }

    static BsonDocument json(Event event) {
        return Json.object("at", event.at(), "job", event.job(), "source", event.source(), "message", event.message());
    }
}
