package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.cli.output.ProgressLine;
import cutline.inspect.Export;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.past.ViewAt;
import cutline.restore.deferred.LackingIndexes;
import cutline.restore.plan.Scope;
import cutline.store.ObjectStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = "Write collections as they were at a time, for mongorestore to load.",
        footer = {
            "%nExamples:",
            "  cutline export --time 2027-01-05T14:03:07Z --only tollmere.shipments --out dump",
            "  mongorestore --uri mongodb://localhost:27017 --bypassDocumentValidation --keepIndexVersion \\",
            "    --numInsertionWorkersPerCollection=1 dump"
        })
final class ExportCommand implements Runnable {
    @Option(names = "--out", paramLabel = "DIR", required = true, description = "A folder that is new or empty.")
    Path out;

    @Option(names = "--time", paramLabel = "T", description = "Default: the newest restorable time.")
    @Nullable
    ClusterTime time;

    @Option(names = "--backup", paramLabel = "ID", description = "The time of this backup.")
    @Nullable
    String backup;

    @Option(names = "--only", paramLabel = "DB[.COLL]", description = "Only this; may be repeated.")
    List<String> only = new ArrayList<>();

    @Option(
            names = "--shard",
            paramLabel = "NAME",
            description = "Only the documents that this shard owned; may be repeated.")
    List<String> shards = new ArrayList<>();

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (time != null && backup != null) {
            throw new WrongUsage("give --time or --backup, not both");
        }
        try (ObjectStore opened = store.open()) {
            if (time != null) {
                time = TypedTime.settle(new Archive(opened), time, output);
            }
            export(new Archive(opened));
        }
    }

    private void export(Archive archive) {
        ArchiveView view = archive.view();
        ClusterTime given = backup != null ? Past.timeOfBackup(view, backup) : time;
        only.replaceAll(typed -> new TypedName("--only", typed)
                .among(() -> TypedName.namesAt(view, given == null ? List.of() : List.of(given))));
        ArchiveView narrowed = view.about(only);
        ClusterAt cluster = ClusterAt.of(narrowed, given != null ? given : Reading.newest(narrowed));
        List<CollectionAt> collections = cluster.collections(this::isWanted).stream()
                .map(LackingIndexes.at(cluster, view.store())::addTo)
                .toList();
        List<ViewAt> views = cluster.viewsIn(new Scope(only, null)::readsFrom).stream()
                .filter(each -> isWanted(each.db(), each.name()))
                .toList();
        List<String> excluded = cluster.excluded().stream()
                .filter(each -> isWanted(each.db(), each.name()))
                .map(each -> each.db() + "." + each.visibleName())
                .toList();
        excluded.stream().filter(only::contains).findFirst().ifPresent(name -> {
            throw cluster.exclusionOf(name);
        });
        if (!excluded.isEmpty()) {
            output.note("Not exported, as they were excluded from the backups: " + String.join(", ", excluded) + ".");
        }
        requireEachFound(cluster, collections, views);
        Predicate<CollectionAt.Part> parts = wantedParts(cluster);
        long total = collections.stream()
                .flatMap(each -> each.parts().stream())
                .filter(parts)
                .mapToLong(cluster::estimateBytes)
                .sum();
        AtomicLong bytes = new AtomicLong();
        Supplier<ClusterAt> afresh = () -> Reading.at(archive, only, cluster.time());
        long documents;
        long erased;
        try (ProgressLine progress = output.progress()) {
            Export export = new Export(
                    cluster,
                    afresh,
                    archive.erasures().from(cluster.time()),
                    out,
                    more -> progress.update("exporting", bytes.addAndGet(more), total));
            documents = export.write(collections, views, parts);
            export.remarks().forEach(output::note);
            erased = export.erased();
        }
        if (erased > 0) {
            output.note(ErasedDocuments.leftOut(erased));
        }
        output.result(
                Json.object(
                        "time",
                        cluster.time(),
                        "collections",
                        collections.size(),
                        "views",
                        views.size(),
                        "excluded",
                        excluded,
                        "documents",
                        documents,
                        "erased",
                        erased,
                        "bytes",
                        bytes.get()),
                "Wrote %d documents (%s) of %d collections, and %d views, as of %s into %s."
                        .formatted(
                                documents,
                                Units.bytes(bytes.get()),
                                collections.size(),
                                views.size(),
                                cluster.time().describe(),
                                out));
    }

    private Predicate<CollectionAt.Part> wantedParts(ClusterAt cluster) {
        if (!shards.isEmpty() && time == null && backup == null) {
            throw new WrongUsage("with --shard give --time or --backup, so that every shard's share is of one moment");
        }
        for (String shard : shards) {
            if (cluster.groups().stream().map(Group::shard).noneMatch(shard::equals)) {
                throw new Refused(
                        "there was no shard " + shard + " at " + cluster.time().describe());
            }
        }
        return part -> shards.isEmpty() || shards.contains(part.shard());
    }

    private boolean isWanted(String db, String name) {
        return only.isEmpty() || only.stream().anyMatch(scope -> covers(scope, db, name));
    }

    private void requireEachFound(ClusterAt cluster, List<CollectionAt> collections, List<ViewAt> views) {
        for (String scope : only) {
            if (collections.stream().noneMatch(each -> covers(scope, each.db(), each.visibleName()))
                    && views.stream().noneMatch(each -> covers(scope, each.db(), each.name()))) {
                throw new Refused("there was nothing named " + scope + " at "
                        + cluster.time().describe());
            }
        }
    }

    private static boolean covers(String scope, String db, String name) {
        return Scope.matches(scope, new Name(db, name));
    }
}
