package cutline.cli;

import cutline.archive.Outcome;
import cutline.cli.output.Json;
import cutline.control.Event;
import cutline.control.Result;
import cutline.explain.Explanation;
import cutline.monitor.GroupStatus;
import cutline.monitor.Status;
import cutline.standby.StandbyStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * The JSON of the status page, which has no login. It is that of {@code status} without the causes of failures: a cause
 * can quote the server, and the server quotes documents.
 */
final class PageJson {
    private static final String LEFT_OUT = "('cutline status' has the cause)";

    private PageJson() {}

    /** {@code events} are {@linkplain cutline.control.CappedTables#audited audited} ones. */
    static String of(Status status, List<Event> events) {
        return of(status, events, Optional.empty());
    }

    /** {@code work} is that of the operation which is running, or ended last. */
    static String of(Status status, List<Event> events, Optional<Explanation> work) {
        // Longest first, as one cause may quote another.
        List<String> causes = causes(status)
                .filter(cause -> !cause.isBlank())
                .distinct()
                .sorted(Comparator.comparingInt(String::length).reversed())
                .toList();
        BsonDocument page = without(causes, StatusJson.of(status)).asDocument();
        page.putAll(Json.object(
                "events",
                events.stream().map(EventsCommand::json).toList(),
                "work",
                work.map(ExplainJson::forPage).orElse(null)));
        return Json.plain(page);
    }

    private static Stream<String> causes(Status status) {
        return Stream.of(
                        Stream.ofNullable(status.lastResult()).map(Result::reason),
                        status.stored().backups().stream().map(Outcome::reason),
                        status.stored().kept().backups().stream()
                                .map(kept -> kept.outcome().reason()),
                        Stream.ofNullable(status.standby()).flatMap(StandbyStatus::causes),
                        status.groups().stream().flatMap(PageJson::causes))
                .flatMap(causes -> causes.filter(Objects::nonNull).map(String::valueOf));
    }

    private static Stream<String> causes(GroupStatus group) {
        Stream<String> warnings = group.agents().stream().flatMap(agent -> agent.abilities().warnings().stream());
        Stream<String> failures =
                group.failing().stream().map(lease -> lease.failedAttempts().cause());
        Stream<String> gaps = Optional.ofNullable(group.stored()).stream()
                .flatMap(stored -> stored.epochs().stream())
                .flatMap(epoch -> Stream.ofNullable(epoch.endReason()));
        return Stream.concat(gaps, Stream.concat(warnings, failures));
    }

    private static BsonValue without(List<String> causes, BsonValue value) {
        return switch (value) {
            case BsonString text ->
                new BsonString(causes.stream().reduce(text.getValue(), (rest, cause) -> rest.replace(cause, LEFT_OUT)));
            case BsonArray array ->
                new BsonArray(array.stream().map(each -> without(causes, each)).toList());
            case BsonDocument document -> {
                BsonDocument copy = new BsonDocument();
                document.forEach((name, each) -> copy.put(name, without(causes, each)));
                yield copy;
            }
            default -> value;
        };
    }
}
