package cutline.open;

import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.local.Listening;
import cutline.local.LocalCollection;
import cutline.local.LocalRestore;
import cutline.local.MongodProgram;
import cutline.local.PrivateServer;
import cutline.local.ScratchFolder;
import cutline.local.StepProgress;
import cutline.local.StoredPast;
import cutline.local.Twins;
import cutline.mongo.Rejected;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.deferred.LackingIndexes;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.NameChoice;
import cutline.restore.plan.Scope;
import cutline.restore.schema.TtlRules;
import cutline.restore.schema.Views;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;

/** Restores what is to be served. The login for clients is made last, so none of them sees it half done. */
public record Opening(
        ScratchFolder folder, MongodProgram program, Listening listening, Clock clock, StepProgress progress) {
    private static final int AT_ONCE = 8;

    /** @param filter empty for all documents */
    public OpenPast open(
            StoreAddress address, ObjectStore store, ClusterTime time, NameChoice choice, BsonDocument filter) {
        Scope asked = new Scope(choice.only().all(), null, List.of(), choice);
        StoredPast past = new StoredPast(address, store, time, asked);
        OpenChoice chosen = past.read(cluster -> OpenChoice.of(cluster, choice, filter));
        Revocations revocations = new Revocations(new Archive(store), past, asked, chosen);
        revocations.requireNotWithdrawn();
        LackingIndexes deferred = past.read(cluster -> LackingIndexes.at(cluster, store));

        // In a replica set, a change stream, a snapshot read or a transaction would still give an erased document.
        LocalRestore restore = new LocalRestore(
                folder, program.asStandalone(), listening, past, chosen.collections(), clock, progress);
        PrivateServer server = restore.run();
        Hosts hosts = server.hosts();
        List<String> remarks = new ArrayList<>(chosen.remarks());
        Parallel.flatMap(AT_ONCE, chosen.collections(), collection -> {
                    progress.update("finishing " + collection.name().visible(), 0, 0);
                    addTtlRules(hosts, collection);
                    return addMissingIndexes(hosts, collection, deferred);
                })
                .forEach(remarks::add);
        chosen.views().forEach(view -> Views.add(hosts, new Name(view.db(), view.name()), view.definition()));
        revocations.requireNotWithdrawn();
        revocations.deleteNewlyErased(hosts, restore.twins());

        restore.twins().forEach(twins -> remarks.add(describe(hosts, twins)));
        restore.notUnique()
                .forEach((name, indexes) -> indexes.forEach(index -> remarks.add("Two shards had one key in the unique"
                        + " index " + index + " of " + name.visible()
                        + ". All their documents are here, and the index is not unique.")));
        return new OpenPast(server.admitReader(), chosen.names(), remarks, restore.twins(), server, revocations);
    }

    /**
     * A query may need one that only some shards had, or that a restore had yet to build. Returns a remark for each that the
     * documents do not fit.
     */
    private static List<String> addMissingIndexes(Hosts hosts, LocalCollection collection, LackingIndexes deferred) {
        List<String> shared = collection.source().indexes().stream()
                .map(CatalogEntry::indexName)
                .toList();
        List<String> remarks = new ArrayList<>();
        for (BsonDocument spec : deferred.addTo(collection.source()).indexesAnywhere()) {
            String index = CatalogEntry.indexName(spec);
            try {
                if (!shared.contains(index)) {
                    collection.addPlainIndex(hosts, spec);
                }
            } catch (Rejected rejected) {
                remarks.add(
                        "The index %s of %s is left out, as not every shard had it, and it cannot be built for all documents (error %d)."
                                .formatted(index, collection.name().visible(), rejected.code()));
            }
        }
        return remarks;
    }

    /** They are only there to be seen, as the server expires nothing. */
    private static void addTtlRules(Hosts hosts, LocalCollection collection) {
        Name name = collection.name().visible();
        CollectionAt source = collection.source();
        CollectionAt shared = new CollectionAt(
                source.db(), source.name(), source.options(), source.indexes(), List.of(), null, source.parts());
        for (TtlRules.Rule rule : TtlRules.rulesOf(shared)) {
            BsonDocument collMod = Fields.of("collMod", name.collection());
            if (rule.spec() != null) {
                collection.addPlainIndex(hosts, rule.spec());
            } else {
                collMod.putAll(
                        rule.index() == null
                                ? Fields.of(TtlRules.SECONDS, rule.seconds())
                                : Fields.of(
                                        "index", Fields.of("name", rule.index(), TtlRules.SECONDS, rule.seconds())));
                hosts.leading().change(name.db(), collMod);
            }
        }
    }

    private static String describe(Hosts hosts, Twins twins) {
        long documents = hosts.leading()
                .run(twins.keptIn().db(), Fields.of("count", twins.keptIn().collection()))
                .getNumber("n")
                .longValue();
        return "Two shards had one _id in %s, and a collection can hold only one of them. Look in %s for the other %s, from %s."
                .formatted(
                        twins.collection().visible(),
                        twins.keptIn(),
                        Units.count(documents, twins.collection().holdsBuckets() ? "bucket" : "document"),
                        twins.shard());
    }
}
