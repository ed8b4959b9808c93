package cutline.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.Units;
import cutline.bson.RawDocument;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.cli.output.ProgressLine;
import cutline.filter.FieldPath;
import cutline.inspect.FieldChange;
import cutline.inspect.Lookup;
import cutline.past.ClusterAt;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.run.Cursor;
import cutline.search.DocumentDiff;
import cutline.search.DocumentDiff.Change;
import cutline.search.DocumentDiff.Difference;
import cutline.search.Scans;
import cutline.search.Where;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "diff",
        description = "List the documents that differ between two times, and how.",
        footer = {
            "%nExamples:",
            "  cutline diff shop.orders --since '10 minutes ago' --field price",
            "  cutline diff shop.orders --since 2027-01-05T14:03:07Z --until 2027-01-05T14:09:00Z \\",
            "    --where '{\"price\": 0}' --json"
        })
final class DiffCommand implements Runnable {
    private static final int USUAL_LINES = 100;

    @Mixin
    CollectionOption collection;

    @Mixin
    SpanOptions times;

    @Option(names = "--where", paramLabel = "JSON", description = "Only documents that match at either time.")
    @Nullable
    String filter;

    @Option(
            names = "--field",
            paramLabel = "PATH",
            description = "Only this field, of documents that exist at both times; may be repeated.")
    List<FieldPath> fields = new ArrayList<>();

    @Option(names = "--limit", paramLabel = "N", description = "List N documents. Default: 100, or all with --json.")
    @Nullable
    Integer limit;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public void run() {
        collection.validate();
        if (limit != null && limit < 0) {
            throw new WrongUsage("--limit cannot be negative");
        }
        try (TypedFilter typed = new TypedFilter("--where", filter, store);
                ObjectStore opened = store.open()) {
            Span span = times.settle(new Archive(opened), collection.typed(), output);
            Reading.of(opened, view -> compare(view, span, typed.where()));
        }
    }

    private boolean compare(ArchiveView whole, Span span, Where where) {
        Name name = Name.parse(collection
                .name(() -> TypedName.namesAt(whole, List.of(span.from(), span.to())))
                .getFullName());
        ArchiveView view = whole.about(List.of(name.toString()));
        try (ProgressLine progress = output.progress();
                DocumentDiff diff = new DocumentDiff(view, name, where, fields, new Scans(progress::update))) {
            boolean existed = diff.compare(span);
            progress.close();
            if (!existed) {
                throw CollectionOption.absent(ClusterAt.of(view, span.to()), name, "at either time");
            }
            try (Cursor<Difference> differences = diff.differences()) {
                print(diff, differences, name, span);
            }
            return true;
        }
    }

    private void print(DocumentDiff diff, Iterator<Difference> all, Name name, Span span) {
        int most = limit != null ? limit : output.json() ? Integer.MAX_VALUE : USUAL_LINES;
        Iterator<Difference> shown = Iterators.limit(all, most);
        if (output.json()) {
            BsonDocument start = Json.object("since", span.from(), "until", span.to());
            for (Change change : Change.values()) {
                start.putAll(Json.object(Json.label(change), diff.count(change)));
            }
            start.putAll(Json.object("erased", diff.erased()));
            output.resultWithList(start, "documents", Iterators.transform(shown, this::json), DocumentOption.CANONICAL);
        } else {
            shown.forEachRemaining(difference -> output.stream().print(line(difference) + "\n"));
            output.result(
                    "",
                    String.format(
                            Locale.ROOT,
                            "%s from %s to %s: %,d updated, %,d inserted, %,d deleted.",
                            name,
                            span.from().describe(),
                            span.to().describe(),
                            diff.count(Change.UPDATED),
                            diff.count(Change.INSERTED),
                            diff.count(Change.DELETED)));
        }
        if (all.hasNext()) {
            output.note("Only the first " + Units.count(most, "document") + " by _id are listed; raise --limit.");
        }
        if (diff.erased() > 0) {
            output.note(ErasedDocuments.leftOut(diff.erased()));
        }
    }

    private BsonDocument json(Difference difference) {
        BsonDocument before = decode(difference.before());
        BsonDocument after = decode(difference.after());
        return Json.object(
                "id", Lookup.id(either(before, after)),
                "change", Json.label(difference.change()),
                "fields", ChangeText.json(changes(before, after)),
                "before", before,
                "after", after);
    }

    private String line(Difference difference) {
        BsonDocument before = decode(difference.before());
        BsonDocument after = decode(difference.after());
        return Columns.printable("%-8s  %s  %s"
                .formatted(
                        Json.label(difference.change()),
                        ChangeText.brief(Lookup.id(either(before, after))),
                        after == null
                                ? ChangeText.whole(either(before, after))
                                : ChangeText.summary(before, after, changes(before, after))));
    }

    private List<FieldChange> changes(@Nullable BsonDocument before, @Nullable BsonDocument after) {
        return before == null || after == null
                ? List.of()
                : FieldChange.between(before, after).stream()
                        .filter(change ->
                                fields.isEmpty() || fields.stream().anyMatch(field -> field.overlaps(change.path())))
                        .toList();
    }

    private static BsonDocument either(@Nullable BsonDocument before, @Nullable BsonDocument after) {
        return before != null ? before : requireNonNull(after);
    }

    private static @Nullable BsonDocument decode(byte @Nullable [] document) {
        return document == null ? null : RawDocument.of(document).decode();
    }
}
