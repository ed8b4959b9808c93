package cutline.local;

import cutline.base.Failure;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.filebuild.BuiltCollection;
import cutline.filebuild.CollectionRequest;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.index.Writable;
import cutline.mongo.Creatable;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.Name;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.Hosts;
import cutline.restore.files.BuiltIndexes;
import cutline.restore.files.FileChoice;
import cutline.restore.plan.Planned;
import cutline.restore.schema.Creation;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.TtlRules;
import cutline.restore.staging.CollectionWriter;
import cutline.run.LargeDocuments;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.bson.BsonDocument;

/**
 * What some shards owned of one collection, and the steps that make it on a {@link PrivateServer}.
 *
 * @param filter chooses among the stored documents, which for a time series are its buckets. If it is empty, all count
 */
public record LocalCollection(CollectionAt source, List<Part> parts, BsonDocument filter) {
    public static LocalCollection whole(CollectionAt source) {
        return new LocalCollection(source, source.parts(), new BsonDocument());
    }

    /** Those of {@code collections} that any of {@code shards} had a part of. */
    public static List<LocalCollection> on(List<String> shards, List<CollectionAt> collections) {
        return collections.stream()
                .map(source -> new LocalCollection(
                        source,
                        source.parts().stream()
                                .filter(part -> shards.contains(part.shard()))
                                .toList(),
                        new BsonDocument()))
                .filter(collection -> !collection.parts().isEmpty())
                .toList();
    }

    /** Its name on the server. For a time series it is that of the buckets, whichever form the source had. */
    public Name name() {
        Name name = new Name(source.db(), source.name());
        return source.isTimeSeries() ? name.buckets() : name;
    }

    public long estimateBytes(ClusterAt past) {
        return parts.stream().mapToLong(past::estimateBytes).sum();
    }

    /** Names an option or index that is not as in the backup. Rules of expiry do not count. */
    public Optional<String> differentDefinition(Hosts hosts) {
        return writer(hosts).differentDefinition(indexSpecs());
    }

    FileChoice choice() {
        return new FileChoice(planned());
    }

    boolean canBeWritten(ClusterAt past) {
        return filter.isEmpty() && name().ordinary() && choice().whyLoaded(past).isEmpty();
    }

    CollectionRequest request(ClusterAt past) {
        CollectionRequest request = choice().request(past, parts.getFirst().shard(), parts);
        return parts.size() > 1 ? request.givingUpOnDuplicates() : request;
    }

    boolean needsPieceLoad() {
        return parts.size() > 1 || !filter.isEmpty();
    }

    /** Empty, and with no index that the backup lacks. */
    void create(Hosts hosts, MongodProgram program) {
        if (program.seeds()) {
            new Creation(hosts).replayToFill(name(), source);
        } else {
            new Creation(hosts).createToFill(name(), source, program.release());
        }
        if (source.isTimeSeries()) {
            writer(hosts).indexes().dropOthers(indexSpecs());
        }
    }

    /** Undoes the steps towards files, for a load. A time series keeps its view, and its witnesses, which a load passes over. */
    void reset(Hosts hosts, MongodProgram program) {
        if (source.isTimeSeries()) {
            writer(hosts).indexes().dropOtherNames(List.of());
        } else {
            hosts.leading().change(source.db(), Fields.of("drop", name().collection()));
            create(hosts, program);
        }
    }

    /** For a time series whose name belongs to something else. */
    void dropView(Hosts hosts) {
        Name views = new Name(source.db(), "system.views");
        hosts.fence().write(hosts.leading(), List.of(FencedEdit.delete(views, Fields.of("_id", name().visible()))));
    }

    /** While it is empty, so that the server has a table for each index that is built. */
    void defineIndexes(Hosts hosts, CollectionRequest request) {
        writer(hosts)
                .indexes()
                .build(request.indexes().stream().filter(Indexes::isSecondary).toList());
    }

    /**
     * Keeps only the indexes whose files can be used, and has the server note their multikey paths. False if the files
     * cannot be used at all.
     */
    boolean prepareFor(Hosts hosts, StoredPast past, BuiltCollection built, Map<String, String> distrusted) {
        CollectionWriter writer = writer(hosts);
        BuiltIndexes files = new BuiltIndexes(built, distrusted);
        Endpoint server = hosts.leading();
        List<BsonDocument> listed = server.all(source.db(), Fields.of("listIndexes", name().collection()));
        if (files.whyNoRecords().isPresent()
                || !listed.stream().allMatch(index -> Indexes.isSecondary(index) || files.covers(index))
                || LiveCatalog.options(server, name(), writer.uuid())
                        .flatMap(Writable::whyNotCollection)
                        .isPresent()) {
            return false;
        }
        writer.indexes().dropOtherNames(listed.stream().filter(files::covers).toList());
        built.forEachWitness(
                large -> past.read(cluster -> large.readFrom(cluster, source, parts)),
                witness -> writer.insert(List.of(witness), false));
        return true;
    }

    /** It may be repeated. */
    void load(Hosts hosts, ClusterAt past, LongConsumer onBytes) {
        LargeDocuments.runInTurnIf(
                past.hasLargeDocuments(parts), () -> {}, () -> writer(hosts).insertAll(past, parts, onBytes));
    }

    /**
     * Once it has its documents. The server builds the indexes that it lacks. Returns the names of those that are not unique
     * here, as two shards had one key.
     */
    List<String> complete(Hosts hosts) {
        CollectionWriter writer = writer(hosts);
        List<String> notUnique = new ArrayList<>();
        if (!buildUnlessKeysRepeat(writer.indexes(), indexSpecs())) {
            for (BsonDocument spec : indexSpecs()) {
                if (!buildUnlessKeysRepeat(writer.indexes(), List.of(spec))) {
                    notUnique.add(CatalogEntry.indexName(spec));
                }
            }
            indexSpecs().stream()
                    .filter(spec -> notUnique.contains(CatalogEntry.indexName(spec)))
                    .forEach(spec -> addPlainIndex(hosts, spec));
        }
        writer.restoreCap();
        return notUnique;
    }

    /** For a seed, after the restore: gives it its TTL indexes, and fails unless it is then defined just as it was stored. */
    public void completeAsStored(Hosts hosts) {
        Indexes indexes = writer(hosts).indexes();
        for (TtlRules.Rule rule : TtlRules.rulesOf(source)) {
            if (rule.spec() != null) {
                indexes.build(List.of(rule.spec()));
            } else if (rule.index() != null) {
                BsonDocument expiry = Fields.of("name", rule.index(), TtlRules.SECONDS, rule.seconds());
                hosts.leading().change(source.db(), Fields.of("collMod", name().collection(), "index", expiry));
            }
        }

        List<BsonDocument> stored =
                source.indexes().stream().filter(Indexes::isSecondary).toList();
        LiveCatalog.options(hosts.leading(), name(), source.uuid())
                .map(listed ->
                        Definitions.differentOption(source.options(), listed).map(option -> "option " + option))
                .orElse(Optional.of("UUID"))
                .or(() -> indexes.firstOtherThan(stored).map(index -> "index " + index))
                .ifPresent(what -> {
                    throw new Refused("the server does not make the " + what + " of " + name() + " as it was stored");
                });
    }

    /** It refuses no document. Nothing is added if another index has that name, or serves the same queries. */
    public void addPlainIndex(Hosts hosts, BsonDocument spec) {
        BsonDocument plain = Creatable.index(spec, source.options());
        plain.keySet().removeAll(List.of("unique", "prepareUnique"));
        Rejected.unless(
                () -> writer(hosts).indexes().build(List.of(plain)),
                ErrorCodes.INDEX_OPTIONS_CONFLICT,
                ErrorCodes.INDEX_KEY_SPECS_CONFLICT);
    }

    /** Within one shard, a repeated key is an error. */
    private boolean buildUnlessKeysRepeat(Indexes indexes, List<BsonDocument> specs) {
        int[] tolerated = parts.size() > 1 ? new int[] {ErrorCodes.DUPLICATE_KEY} : new int[0];
        return Rejected.unless(() -> indexes.build(specs), tolerated);
    }

    private List<BsonDocument> indexSpecs() {
        return Indexes.stagingSpecsOf(source.heldBy(parts));
    }

    private Planned planned() {
        return new Planned(name(), source, List.of());
    }

    CollectionWriter writer(Hosts hosts) {
        UUID uuid = LiveCatalog.uuid(hosts.leading(), name())
                .orElseThrow(() -> new Failure("the private mongod lacks " + name()));
        return new CollectionWriter(hosts, hosts.leading(), planned(), name(), uuid);
    }
}
