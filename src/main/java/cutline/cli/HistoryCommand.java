package cutline.cli;

import com.mongodb.MongoNamespace;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.cli.input.Converters;
import cutline.cli.input.Times;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.fold.Unfoldable;
import cutline.inspect.History;
import cutline.inspect.Lookup;
import cutline.inspect.NewestRevisions;
import cutline.inspect.Revision;
import cutline.inspect.TypedId;
import cutline.past.Reading;
import cutline.store.ObjectStore;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "history",
        description = "List one document's versions, with their times and what changed.",
        footer = {
            "%nExamples:",
            "  cutline history tollmere.shipments --id 65a1f0c2e4b0a1b2c3d4e5f6",
            "  cutline history tollmere.shipments --id 42 --since 2027-01-05T14:00:00Z --json"
        })
final class HistoryCommand implements Runnable {

    @Mixin
    DocumentOption document;

    @Option(names = "--since", paramLabel = "T", description = "Start from the version at this time.")
    ClusterTime since = ClusterTime.MIN;

    @Option(names = "--until", paramLabel = "T", converter = Converters.Until.class, description = "Stop at this time.")
    ClusterTime until = ClusterTime.MAX;

    @Option(names = "--limit", paramLabel = "N", description = "Show the newest N. Default: ${DEFAULT-VALUE}.")
    int limit = 10_000;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    /** The newest revisions, and a summary of them all. */
    private record Shown(NewestRevisions newest, Set<BsonValue> ids, boolean erased) {}

    @Override
    public void run() {
        document.validate();
        TypedId id = document.id();
        if (limit < 1 || since.isAfter(until)) {
            throw new WrongUsage(limit < 1 ? "--limit must be at least 1" : "--since is after --until");
        }
        try (ObjectStore opened = store.open()) {
            since = TypedTime.settle(new Archive(opened), since, output);
            if (!until.equals(Times.LATEST)) {
                until = TypedTime.settle(new Archive(opened), until, output);
            }
            print(Reading.of(opened, view -> {
                MongoNamespace name = document.name(() -> knownNames(view, id));
                List<String> names = List.of(name.getFullName());
                try {
                    return find(view.aboutDocumentsOf(names), name, id);
                } catch (Unfoldable inDoubt) {
                    return find(view.about(names), name, id);
                }
            }));
        }
    }

    /** The collection may have come and gone within the window, and then only its history shows that it was there. */
    private Set<String> knownNames(ArchiveView view, TypedId id) {
        Set<String> names = TypedName.namesAt(view, List.of(since, until));
        MongoNamespace asTyped = new MongoNamespace(document.namespace.stripLeading());
        if (replay(view.ignoringWithdrawals(), asTyped, id.readings()).newest.total() > 0) {
            names.add(asTyped.getFullName());
        }
        return names;
    }

    private Shown find(ArchiveView view, MongoNamespace name, TypedId id) {
        ClusterTime newest = Reading.newest(view);
        if (view.restorable().stream()
                .allMatch(span -> span.to().isBefore(since) || span.from().isAfter(until))) {
            throw new Refused("no time in that range is kept; the newest that is kept is " + newest.describe());
        }
        if (until.equals(Times.LATEST)) {
            SpanOptions.noteIfOld(newest, output);
        } else if (until.isAfter(newest)) {
            throw new Refused("the stored log ends at " + newest.describe() + ", before --until");
        }
        Shown shown = replay(view, name, id.readings());
        if (shown.newest.total() == 0 && shown.erased) {
            throw new NoSuchDocument("that document of " + name + " was erased, as 'cutline forget' has recorded");
        }
        if (shown.newest.total() == 0) {
            boolean narrowed = since.isAfter(ClusterTime.MIN) || until.isBefore(ClusterTime.MAX);
            String when = narrowed
                    ? "in that range (without --since and --until, all times are searched)"
                    : "at any time kept";
            throw document.missing(when, replay(view, name, id.nearMisses()).ids);
        }
        document.requireOneMeaning(shown.ids);
        return shown;
    }

    private Shown replay(ArchiveView view, MongoNamespace name, List<BsonValue> ids) {
        Set<BsonValue> found = new LinkedHashSet<>();
        AtomicBoolean erased = new AtomicBoolean();
        Consumer<Consumer<Revision>> replay = out -> {
            if (!ids.isEmpty()) {
                History history = new History(view, name.getDatabaseName(), name.getCollectionName(), ids);
                history.replay(new Span(since, until), out);
                erased.set(history.hasLeftOutErased());
            }
        };
        NewestRevisions newest = new NewestRevisions(limit, replay, revision -> {
            if (revision.after() != null) {
                found.add(Lookup.id(revision.after()));
            }
        });
        return new Shown(newest, found, erased.get());
    }

    private void print(Shown shown) {
        long omitted = shown.newest.omitted();
        if (shown.erased) {
            output.note("Left out: the versions that 'cutline forget' recorded as erased.");
        }
        if (omitted > 0) {
            output.note(omitted + " older versions are not shown; raise --limit, or give --until.");
        }
        if (output.json()) {
            AtomicBoolean begun = new AtomicBoolean();
            output.stream().print("{\"versions\": [");
            shown.newest.forEach(each -> output.stream()
                    .print((begun.getAndSet(true) ? ", " : "") + json(each).toJson(DocumentOption.CANONICAL)));
            output.result("]}", "");
            return;
        }
        Columns table = new Columns().row("TIME", "CLUSTER TIME", "CHANGE", "");
        shown.newest.forEach(each -> table.row(
                each.time().instant(),
                each.time(),
                each.kind(),
                ChangeText.summary(each.before(), each.after(), each.changes())));
        output.result("", table.toString());
    }

    private static BsonDocument json(Revision revision) {
        List<BsonDocument> fields = ChangeText.json(revision.changes());
        return Json.object(
                "time", revision.time(), "change", revision.kind(), "document", revision.after(), "fields", fields);
    }
}
