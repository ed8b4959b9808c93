package cutline.cli;

import com.google.common.collect.Iterators;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.cli.output.ProgressLine;
import cutline.past.ClusterAt;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.run.Cursor;
import cutline.search.DocumentSearch;
import cutline.search.DocumentSearch.Match;
import cutline.search.Scans;
import cutline.search.Where;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "find",
        description = "Print the documents that matched a filter at a time, whatever has become of them.",
        footer = {
            "%nExamples:",
            "  cutline find tollmere.shipments --where '{\"tracking\": \"TM4471\"}' --time '2 hours ago'",
            "  cutline find tollmere.shipments --where '{\"tracking\": \"TM4471\"}' --since '3 days ago'"
        })
final class FindCommand implements Runnable {
    @Mixin
    CollectionOption collection;

    @Option(names = "--where", paramLabel = "JSON", required = true, description = "A MongoDB filter.")
    String filter;

    @Option(names = "--time", paramLabel = "T", description = "Default: the newest restorable time.")
    @Nullable
    ClusterTime time;

    @Option(
            names = "--since",
            paramLabel = "T",
            description = "Also those that were deleted or stopped matching after this, as they last matched.")
    @Nullable
    ClusterTime since;

    @Option(names = "--limit", paramLabel = "N", description = "Stop at N documents.")
    int limit = Integer.MAX_VALUE;

    @Option(
            names = "--shard",
            paramLabel = "NAME",
            description = "Only this shard's, to share a search among machines; may be repeated.")
    List<String> shards = new ArrayList<>();

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public void run() {
        collection.validate();
        if (limit < 1) {
            throw new WrongUsage("--limit must be at least 1");
        }
        if (!shards.isEmpty() && (time == null || since != null)) {
            throw new WrongUsage(
                    "with --shard give --time and no --since, so that every shard's share is of one moment");
        }
        try (TypedFilter typed = new TypedFilter("--where", filter, store);
                ObjectStore opened = store.open()) {
            Archive archive = new Archive(opened);
            List<String> names = List.of(collection.typed().tidy());
            time = time == null ? null : TypedTime.settle(archive, names, time, output);
            since = since == null ? null : TypedTime.settle(archive, names, since, output);
            Reading.of(opened, view -> find(view, typed.where()));
        }
    }

    private long find(ArchiveView whole, Where where) {
        Name name = Name.parse(collection
                .name(() -> TypedName.namesAt(
                        whole, Stream.of(time, since).filter(Objects::nonNull).toList()))
                .getFullName());
        ArchiveView view = whole.about(List.of(name.toString()));
        ClusterTime at = time != null ? time : Reading.newest(view);
        if (since != null && since.isAfter(at)) {
            throw new WrongUsage("--since is after " + at.describe());
        }
        requireShards(view, at);
        if (since != null) {
            view.groupsAt(since);
        }
        try (ProgressLine progress = output.progress();
                DocumentSearch search = new DocumentSearch(view, name, where, new Scans(progress::update))) {
            boolean existed = search.searchAt(at, shard -> shards.isEmpty() || shards.contains(shard), limit);
            // An old version may be shown only once the search has seen that the document does not match now.
            if (since != null && search.found() < limit) {
                existed |= search.searchBefore(new Span(since, at));
            }
            progress.close();
            if (!existed) {
                throw CollectionOption.absent(ClusterAt.of(view, at), name, "at " + at.describe());
            }
            try (Cursor<Match> matches = search.matches()) {
                long count = print(Iterators.limit(matches, limit), at, search.erased());
                summarise(count, at, search.erased());
                return count;
            }
        }
    }

    private void requireShards(ArchiveView view, ClusterTime at) {
        for (String shard : shards) {
            if (view.groupsAt(at).stream()
                    .noneMatch(group -> group.group().shard().equals(shard))) {
                throw new Refused("there was no shard " + shard + " at " + at.describe());
            }
        }
    }

    private long print(Iterator<Match> matches, ClusterTime at, long erased) {
        AtomicLong count = new AtomicLong();
        Iterator<BsonDocument> documents = Iterators.transform(matches, match -> {
            count.incrementAndGet();
            BsonDocument document = new RawBsonDocument(match.document());
            if (match.time().isBefore(at)) {
                output.note("_id " + ChangeText.brief(document.get("_id")) + " last matched at "
                        + match.time().describe());
            }
            return document;
        });
        if (output.json()) {
            output.resultWithList(
                    Json.object("time", at, "erased", erased), "documents", documents, DocumentOption.CANONICAL);
        } else {
            documents.forEachRemaining(document -> output.stream().print(document.toJson() + "\n"));
            output.stream().flush();
        }
        return count.get();
    }

    private void summarise(long count, ClusterTime at, long erased) {
        output.note(Units.count(count, "document") + " matched "
                + (since == null ? "at " : "from " + since.describe() + " to ") + at.describe() + "."
                + (count == 0 && since == null ? " With --since, documents that were gone by then count too." : ""));
        if (erased > 0) {
            output.note(ErasedDocuments.leftOut(erased));
        }
    }
}
