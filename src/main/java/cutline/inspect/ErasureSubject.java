package cutline.inspect;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Erasure;
import cutline.archive.Erasures;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.control.Control;
import cutline.control.EarlierStores;
import cutline.fold.CatalogEntry;
import cutline.fold.Unfoldable;
import cutline.mongo.FilterJudge;
import cutline.mongo.Server;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.past.Sighting;
import cutline.run.RunReader;
import cutline.store.FreshView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * What the store knows of one name whose documents are to be recorded as erased. A batch of ids can outlast any view, so it goes on
 * from a fresh one when compaction replaces an object. What it has found stands, as if it had been read just before.
 */
public final class ErasureSubject {
    private static final int IDS_AT_ONCE = 32;

    private final Supplier<ArchiveView> afresh;
    private final RunReader reader;
    private final Name name;
    private final Control control;
    private final ClusterTime earliest;
    private final NameHolders holders;
    private final Set<UUID> alive;
    private final List<UUID> collections;
    private ArchiveView view;

    /** Reads the times that a view from {@code afresh} offers. Refuses a name that no collection has had, and a time series. */
    public ErasureSubject(Supplier<ArchiveView> afresh, Name name, Control control) {
        this.afresh = afresh;
        this.view = afresh.get();
        this.reader = new RunReader(view.store());
        this.name = name;
        this.holders = NameHolders.in(view, reader);
        this.control = control;
        this.earliest = Erasures.earliestTime(view.ledger().floor(), view.kept());
        Ancestry.of(control).addTo(holders, earliest);
        Ancestry.in(view.store()).addTo(holders, earliest);
        if (holders.named(Set.of(name.toString())).isEmpty()) {
            holders.lastToEndAs(name.toString())
                    .filter(last -> mayBeInAnotherStore(last.collection()))
                    .ifPresent(holders::recall);
        }
        List<CatalogEntry> entries =
                holders.named(Set.of(name.toString(), name.db() + "." + Namespaces.BUCKETS_PREFIX + name.collection()));
        if (entries.isEmpty()) {
            throw new Refused("no collection has been named " + name + " at any time kept");
        }
        if (entries.stream().allMatch(CatalogEntry::isTimeSeries)) {
            throw new Refused(name + " is a time series, whose measurements are stored in buckets and not by _id");
        }
        this.alive = newestCollections().map(CollectionAt::uuid).collect(Collectors.toSet());
        this.collections = holders.withRelatives(name.toString(), alive);
    }

    /** Every collection that has had the name, and those that are {@linkplain NameHolders the same} as one of them. */
    public List<UUID> collections() {
        return collections;
    }

    /** Each {@code DB.COLLECTION} that one of those has had. */
    public List<String> names() {
        return holders.namesOf(collections);
    }

    /** The last names of other collections that may be the same one, and from which any of {@code ids} could come back. */
    public List<String> doubtfulNames(List<BsonValue> ids, Server judge) {
        List<Erasure> erasures = new Archive(view.store()).erasures().from(ClusterTime.MIN);
        Stream<CatalogEntry> here = holders.possibleRelatives(collections, alive).stream()
                .flatMap(other -> holders.entriesOf(other).limit(1))
                .filter(other -> {
                    List<BsonValue> open = notErased(withSpellings(ids, other.uuid(), judge), other, erasures);
                    return hasAny(other.uuid(), open);
                });
        Stream<CatalogEntry> elsewhere =
                holders
                        .possibleRelatives(
                                collections.stream().filter(holders::isOnRecord).toList(), alive)
                        .stream()
                        .filter(other -> !collections.contains(other) && mayBeInAnotherStore(other))
                        .flatMap(other -> holders.lastOf(other).stream())
                        .map(Sighting::entry)
                        .filter(other -> !notErased(ids, other, erasures).isEmpty());
        return Stream.concat(here, elsewhere)
                .map(CatalogEntry::namespace)
                .distinct()
                .toList();
    }

    private List<BsonValue> withSpellings(List<BsonValue> ids, UUID collection, Server judge) {
        return Stream.concat(
                        ids.stream(),
                        collatedEntryOf(collection).flatMap(collated -> storedSpellings(ids, collated, judge).stream()))
                .toList();
    }

    private List<BsonValue> storedSpellings(List<BsonValue> ids, CatalogEntry collated, Server judge) {
        return renewing(() -> new StoredIds(view, reader).spellingsOf(ids, collated, judge));
    }

    private boolean hasAny(UUID collection, List<BsonValue> ids) {
        return renewing(() -> new StoredIds(view, reader).hasAny(collection, ids));
    }

    private <T> T renewing(Supplier<T> step) {
        return FreshView.retrying(step, () -> view = afresh.get());
    }

    private static List<BsonValue> notErased(List<BsonValue> ids, CatalogEntry collection, List<Erasure> erasures) {
        ErasedDocuments erased = ErasedDocuments.among(
                erasures, collection.namespace(), collection.uuid(), ClusterTime.MIN, ClusterTime.MAX);
        return ids.stream().filter(id -> !erased.containsId(id)).toList();
    }

    /** Whether a copy or a store that was left may have it at a time that this store lacks. Neither is read. */
    private boolean mayBeInAnotherStore(UUID collection) {
        return holders.lifeOf(collection)
                .filter(life -> life.from().isBefore(earliest))
                .filter(life -> control.copies().list().stream()
                                .anyMatch(copy -> copy.value().mayReachBackTo(life.to()))
                        || !new EarlierStores(control).left().isEmpty())
                .isPresent();
    }

    /** For each of {@code ids}, the stored ids that a collation makes equal to it. It is among them if it is stored too. */
    public SetMultimap<BsonValue, BsonValue> spellingsOf(List<BsonValue> ids, Server judge) {
        SetMultimap<BsonValue, BsonValue> spellings = LinkedHashMultimap.create();
        collections.stream().flatMap(this::collatedEntryOf).forEach(collated -> {
            List<BsonValue> stored = storedSpellings(ids, collated, judge);
            ids.forEach(id -> spellings.putAll(id, StoredIds.equalTo(List.of(id), stored, collated, judge)));
        });
        List.copyOf(spellings.entries()).stream()
                .filter(pair -> isAnotherIdSomewhere(pair.getKey(), pair.getValue(), judge))
                .forEach(pair -> spellings.remove(pair.getKey(), pair.getValue()));
        return spellings;
    }

    private Stream<CatalogEntry> collatedEntryOf(UUID collection) {
        return holders.entriesOf(collection)
                .filter(entry -> FilterJudge.hasCollation(entry.options()))
                .limit(1);
    }

    public boolean hasCollation() {
        return collections.stream()
                .flatMap(holders::entriesOf)
                .anyMatch(entry -> FilterJudge.hasCollation(entry.options()));
    }

    /** A collection can be rebuilt with another collation, and one erasure holds for all of them. */
    private boolean isAnotherIdSomewhere(BsonValue id, BsonValue spelling, Server judge) {
        List<BsonValue> alone = List.of(spelling);
        return !id.equals(spelling)
                && collections.stream()
                        .filter(each -> hasAny(each, alone))
                        .anyMatch(each -> collatedEntryOf(each)
                                .allMatch(collated -> StoredIds.equalTo(List.of(id), alone, collated, judge)
                                        .isEmpty()));
    }

    /** Those of {@code ids} that have a document at some restorable time, unless it is recorded as erased already. */
    public ErasedDocuments restorable(List<BsonValue> ids) {
        List<BsonDocument> found = new ArrayList<>();
        for (List<BsonValue> some : Lists.partition(ids, IDS_AT_ONCE)) {
            renewing(() -> seenAmong(some)).forEach(id -> found.add(Fields.of("_id", id)));
        }
        return ErasedDocuments.of(found);
    }

    private List<BsonValue> seenAmong(List<BsonValue> ids) {
        List<BsonValue> seen = new ArrayList<>();
        new History(view, name.db(), name.collection(), ids).replayStored(revision -> {
            if (revision.after() != null && !seen.contains(Lookup.id(revision.after()))) {
                seen.add(Lookup.id(revision.after()));
            }
        });
        NameHolders.keptBackups(view, reader).forEach(kept -> seen.addAll(idsIn(kept, ids)));
        return seen;
    }

    /** What a damaged backup has lost cannot be restored. It must neither stop an erasure nor hide the other ids. */
    private List<BsonValue> idsIn(ClusterAt kept, List<BsonValue> ids) {
        Optional<CollectionAt> collection = unlessLost(() -> kept.isExcluded(name.db(), name.collection())
                        ? Optional.<CollectionAt>empty()
                        : kept.collection(name.db(), name.collection()))
                .flatMap(found -> found);
        return collection.stream()
                .map(each -> new Lookup(kept.withErased(), each))
                .flatMap(lookup -> unlessLost(() -> lookup.find(ids)).orElseGet(() -> oneByOne(lookup, ids)).stream())
                .map(Lookup.Found::id)
                .toList();
    }

    private static List<Lookup.Found> oneByOne(Lookup lookup, List<BsonValue> ids) {
        return lookup.collection().parts().stream()
                .flatMap(part ->
                        ids.stream().flatMap(id -> unlessLost(() -> lookup.findIn(part, List.of(id))).stream()))
                .flatMap(List::stream)
                .toList();
    }

    private static <T> Optional<T> unlessLost(Supplier<T> reading) {
        try {
            return Optional.of(reading.get());
        } catch (Unfoldable lost) {
            return Optional.empty();
        }
    }

    /**
     * Later times would bring back a document that is still there, also one in a collection that has been renamed since.
     *
     * @param live gives those of the ids that the cluster has under a name. It is asked where the store cannot tell
     */
    public void requireAbsent(List<BsonValue> ids, ClusterTime time, Function<Name, List<BsonValue>> live) {
        present(ids, time, live).asMap().forEach((collection, held) -> {
            throw new Refused(collection + " still has the _id "
                    + Units.some(held.stream().map(TypedId::show).toList())
                    + "; delete from the cluster first, and then run this again");
        });
    }

    /** What {@link #requireAbsent} would refuse, by collection. */
    public SetMultimap<Name, BsonValue> present(
            List<BsonValue> ids, ClusterTime time, Function<Name, List<BsonValue>> live) {
        SetMultimap<Name, BsonValue> present = LinkedHashMultimap.create();
        Deque<List<BsonValue>> left = new ArrayDeque<>(Lists.partition(ids, IDS_AT_ONCE));
        renewing(() -> lookUp(left, time, present)).forEach(each -> present.putAll(each, live.apply(each)));
        return present;
    }

    /** Takes each piece from {@code left} once it is done. Returns the names for which the store cannot tell. */
    private List<Name> lookUp(Deque<List<BsonValue>> left, ClusterTime time, SetMultimap<Name, BsonValue> present) {
        if (!view.window().contains(time)) {
            return Stream.concat(Stream.of(name), namesOfOwn(newestCollections()))
                    .distinct()
                    .toList();
        }
        ClusterAt cluster = ClusterAt.of(view, time, reader).withErased();
        List<CollectionAt> own = cluster.soundCollections().stream()
                .filter(collection -> collections.contains(collection.uuid()))
                .toList();
        while (!left.isEmpty()) {
            for (CollectionAt collection : own) {
                new Lookup(cluster, collection)
                        .find(left.getFirst())
                        .forEach(found -> present.put(new Name(collection.db(), collection.name()), found.id()));
            }
            left.removeFirst();
        }
        return namesOfOwn(cluster.excluded().stream()).toList();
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
