package cutline.inspect;

import com.google.common.collect.Lists;
import cutline.archive.ArchiveView;
import cutline.archive.Erasures;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.control.Control;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.run.RunReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** What the store knows of one name whose documents are to be recorded as erased. */
public final class ErasureSubject {
    private static final int IDS_AT_ONCE = 32;

    private final ArchiveView view;
    private final RunReader reader;
    private final Name name;
    private final List<UUID> collections;

    /** Reads the times that {@code view} offers. Refuses a name that no collection has had, and a time series. */
    public ErasureSubject(ArchiveView view, Name name, Control control) {
        this.view = view;
        this.reader = new RunReader(view.store());
        this.name = name;
        NameHolders holders = NameHolders.in(view, reader);
        ClusterTime earliest = Erasures.earliestTime(view.ledger().floor(), view.kept());
        Ancestry.of(control).addTo(holders, earliest);
        Ancestry.in(view.store()).addTo(holders, earliest);
        List<CatalogEntry> entries =
                holders.named(Set.of(name.toString(), name.db() + "." + Namespaces.BUCKETS_PREFIX + name.collection()));
        if (entries.isEmpty()) {
            throw new Refused("no collection has been named " + name + " at any time kept");
        }
        if (entries.stream().allMatch(CatalogEntry::isTimeSeries)) {
            throw new Refused(name + " is a time series, whose measurements are stored in buckets and not by _id");
        }
        this.collections = holders.withRelatives(
                name.toString(), newestCollections().map(CollectionAt::uuid).collect(Collectors.toSet()));
    }

    /** Every collection that has had the name, and those that are {@linkplain NameHolders the same} as one of them. */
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
            NameHolders.keptBackups(view, reader)
                    .filter(kept -> !kept.isExcluded(name.db(), name.collection()))
                    .forEach(kept -> kept.collection(name.db(), name.collection())
                            .ifPresent(collection -> new Lookup(kept.withErased(), collection)
                                    .find(some)
                                    .forEach(each -> seen.add(each.id()))));
            seen.forEach(id -> found.add(Fields.of("_id", id)));
        }
        return ErasedDocuments.of(found);
    }

    /**
     * Later times would bring back a document that is still there, also one in a collection that has been renamed since.
     *
     * @param live gives those of the ids that the cluster has under a name. It is asked where the store cannot tell
     */
    public void requireAbsent(List<BsonValue> ids, ClusterTime time, Function<Name, List<BsonValue>> live) {
        if (!view.window().contains(time)) {
            Stream.concat(Stream.of(name), namesOfOwn(newestCollections()))
                    .distinct()
                    .forEach(each -> requireNone(each, live.apply(each)));
            return;
        }
        ClusterAt cluster = ClusterAt.of(view, time, reader).withErased();
        namesOfOwn(cluster.excluded().stream()).forEach(each -> requireNone(each, live.apply(each)));
        for (CollectionAt collection : cluster.soundCollections()) {
            if (collections.contains(collection.uuid())) {
                requireNone(
                        new Name(collection.db(), collection.name()),
                        Lists.partition(ids, IDS_AT_ONCE).stream()
                                .flatMap(some -> new Lookup(cluster, collection).find(some).stream())
                                .map(found -> found.id())
                                .toList());
            }
        }
    }

    private static void requireNone(Name collection, List<BsonValue> present) {
        if (!present.isEmpty()) {
            throw new Refused(collection + " still has the _id " + Units.some(Lists.transform(present, TypedId::show))
                    + "; delete from the cluster first, and then run this again");
        }
    }

    private Stream<Name> namesOfOwn(Stream<CollectionAt> among) {
        return among.filter(collection -> collections.contains(collection.uuid()))
                .map(collection -> new Name(collection.db(), collection.name()));
    }

    private Stream<CollectionAt> newestCollections() {
        return view.restorable().reversed().stream()
                .limit(1)
                .map(span -> ClusterAt.of(view, span.to(), reader))
                .flatMap(cluster -> Stream.concat(cluster.soundCollections().stream(), cluster.excluded().stream()));
    }
}
