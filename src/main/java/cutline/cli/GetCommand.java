package cutline.cli;

import com.mongodb.MongoNamespace;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Output;
import cutline.inspect.Lookup;
import cutline.inspect.Lookup.Found;
import cutline.inspect.TypedId;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.json.JsonWriterSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "get",
        description = "Print one document as it was at a time.",
        footer = {
            "%nExamples:",
            "  cutline get tollmere.shipments --id 65a1f0c2e4b0a1b2c3d4e5f6 --time 2027-01-05T14:03:07Z",
            "  cutline get tollmere.depots --id '{\"city\": \"Leith\"}' --from s3://backups/prod"
        })
final class GetCommand implements Runnable {
    private static final JsonWriterSettings READABLE =
            JsonWriterSettings.builder().indent(true).build();

    @Mixin
    DocumentOption document;

    @Option(names = "--time", paramLabel = "T", description = "Default: the newest restorable time.")
    @Nullable
    ClusterTime time;

    @Option(names = "--shard", paramLabel = "NAME", description = "Which one, if several shards had this _id.")
    @Nullable
    String shard;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public void run() {
        document.validate();
        TypedId id = document.id();
        try (ObjectStore opened = store.open()) {
            if (time != null) {
                time = TypedTime.settle(new Archive(opened), time, output);
            }
            BsonDocument found = Reading.of(opened, view -> {
                MongoNamespace name =
                        document.name(() -> TypedName.namesAt(view, time == null ? List.of() : List.of(time)));
                return find(view.aboutDocumentsOf(List.of(name.getFullName())), name, id);
            });
            output.result(found.toJson(DocumentOption.CANONICAL), found.toJson(READABLE));
        }
    }

    private BsonDocument find(ArchiveView view, MongoNamespace name, TypedId id) {
        ClusterAt cluster = ClusterAt.of(view, time != null ? time : newestUnmixed(view));
        Lookup lookup = new Lookup(cluster.withErased(), collection(cluster, name, id));
        List<Found> found = lookup.find(id.readings()).stream()
                .filter(each -> shard == null || each.shard().equals(shard))
                .toList();
        ErasedDocuments erased = cluster.erasedFrom(lookup.collection());
        if (!found.isEmpty() && found.stream().allMatch(each -> erased.containsId(each.id()))) {
            throw new NoSuchDocument("that document of " + name + " was erased, as 'cutline forget' has recorded");
        }
        found = found.stream().filter(each -> !erased.containsId(each.id())).toList();
        if (found.isEmpty()) {
            throw document.missing(
                    "at " + cluster.time().describe() + (shard == null ? "" : " on shard " + shard),
                    lookup.find(id.nearMisses()).stream().map(Found::id).toList());
        }
        document.requireOneMeaning(found.stream().map(Found::id).toList());
        if (found.size() > 1) {
            throw new WrongUsage("shards " + found.stream().map(Found::shard).toList()
                    + " each had a document with this _id; choose one with --shard");
        }
        return found.getFirst().document();
    }

    /** A time within a restore is only for one who names it. */
    private static ClusterTime newestUnmixed(ArchiveView view) {
        ClusterTime newest = Reading.newest(view);
        return view.beforePartialRestoreAt(newest).orElse(newest);
    }

    private static CollectionAt collection(ClusterAt cluster, MongoNamespace name, TypedId id) {
        List<BsonValue> ids =
                Stream.concat(id.readings().stream(), id.nearMisses().stream()).toList();
        return cluster.collectionHolding(name.getDatabaseName(), name.getCollectionName(), ids)
                .orElseThrow(() -> CollectionOption.absent(
                        cluster,
                        Name.parse(name.getFullName()),
                        "at " + cluster.time().describe()));
    }
}
