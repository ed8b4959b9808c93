package cutline.inspect;

import com.google.common.collect.Lists;
import cutline.archive.ArchiveView;
import cutline.archive.KeptBackup;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.diff.ClusterLog;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.run.RunReader;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** What the store knows of one name whose documents are to be recorded as erased. */
public final class ErasureSubject {
    private static final int GROUPS_AT_ONCE = 16;
    private static final int IDS_AT_ONCE = 32;

    private final ArchiveView view;
    private final RunReader reader;
    private final Name name;
    private final List<UUID> collections;

    /** Refuses a name that no collection has had, and a time series. */
    public ErasureSubject(ArchiveView view, Name name) {
        this.view = view.ignoringWithdrawals();
        this.reader = new RunReader(view.store());
        this.name = name;
        List<CatalogEntry> entries = everyEntry()
                .filter(entry -> entry.db().equals(name.db())
                        && List.of(name.collection(), Namespaces.BUCKETS_PREFIX + name.collection())
                                .contains(entry.name()))
                .toList();
        if (entries.isEmpty()) {
            throw new Refused("no collection has been named " + name + " at any time kept");
        }
        if (entries.stream().allMatch(entry -> entry.name().startsWith(Namespaces.BUCKETS_PREFIX))) {
            throw new Refused(name + " is a time series, whose measurements are stored in buckets and not by _id");
        }
        this.collections = entries.stream().map(CatalogEntry::uuid).distinct().toList();
    }

    /** Every collection that has had the name. */
    public List<UUID> collections() {
        return collections;
    }

    /** Those of {@code ids} that have a document at some restorable time, unless it is recorded as erased already. */
    public ErasedDocuments restorable(List<BsonValue> ids) {
        List<BsonDocument> found = new ArrayList<>();
        for (List<BsonValue> some : Lists.partition(ids, IDS_AT_ONCE)) {
            List<BsonValue> seen = new ArrayList<>();
            new History(view, name.db(), name.collection(), some).replayStored(revision -> {
                if (revision.after() != null && !seen.contains(Lookup.id(revision.after()))) {
                    seen.add(Lookup.id(revision.after()));
                }
            });
            keptBackups()
                    .filter(kept -> !kept.isExcluded(name.db(), name.collection()))
                    .forEach(kept -> kept.collection(name.db(), name.collection())
                            .ifPresent(collection ->
                                    new Lookup(kept, collection).find(some).forEach(each -> seen.add(each.id()))));
            seen.forEach(id -> found.add(Fields.of("_id", id)));
        }
        return ErasedDocuments.of(found);
    }

    /** Later times would bring back a document that is still there, also one in a collection that has been renamed since. */
    public void requireAbsent(List<BsonValue> ids, ClusterTime time) {
        ClusterAt cluster = ClusterAt.of(view, time, reader);
        for (CollectionAt collection : cluster.soundCollections()) {
            if (collections.contains(collection.uuid())) {
                List<String> present = Lists.partition(ids, IDS_AT_ONCE).stream()
                        .flatMap(some -> new Lookup(cluster, collection).find(some).stream())
                        .map(found -> TypedId.show(found.id()))
                        .toList();
                if (!present.isEmpty()) {
                    throw new Refused(collection.namespace() + " still has the _id " + Units.some(present)
                            + "; delete from the cluster first, and then run this again");
                }
            }
        }
    }

    private Stream<CatalogEntry> everyEntry() {
        Stream<CatalogEntry> logged = view.asLogged().window().spans().stream()
                .flatMap(span -> Parallel.map(
                        GROUPS_AT_ONCE,
                        ClusterLog.of(view, reader, span).groups(),
                        log -> log.collections().toList())
                        .stream())
                .flatMap(List::stream);
        Stream<CatalogEntry> kept = keptBackups()
                .flatMap(cluster ->
                        cluster.groups().stream().flatMap(group -> cluster.group(group.shard()).catalog().stream()));
        return Stream.concat(logged, kept);
    }

    private Stream<ClusterAt> keptBackups() {
        return view.keptBelowFloor().stream().map(KeptBackup::time).map(time -> ClusterAt.of(view, time, reader));
    }
}
