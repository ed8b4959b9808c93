package cutline.past;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import cutline.archive.Archive;
import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.base.Refused;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.fold.FoldedDocuments;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LentVersions;
import cutline.run.RunReader;
import cutline.run.Version;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The documents that restores by files put into one group's collections since its base. They are read from their sources,
 * and given as images at the time of the {@link Fill}, for the group's own later changes to be folded onto.
 */
final class Fills {
    private final Map<UUID, Filled> filled = new LinkedHashMap<>();

    /** One source group's share of a filled collection. */
    record Share(
            Fill.Logged logged, GroupAt source, BiPredicate<Key, RawDocument> wasTaken, Consumer<RawDocument> onTaken) {
        /** The part of {@code range} that lies in the filled collection, in the source's keys. */
        KeyRange inSource(KeyRange range) {
            KeyRange own = KeyRange.of(logged.fill().collection());
            KeyRange whole = KeyRange.of(logged.fill().source());
            Key to = range.to();
            return new KeyRange(
                    own.contains(range.from()) ? inSource(range.from()) : whole.from(),
                    to != null && own.contains(to) ? inSource(to) : whole.to());
        }

        List<Key> inSource(List<Key> sortedKeys) {
            return sortedKeys.stream()
                    .filter(key -> key.collection().equals(logged.fill().collection()))
                    .map(this::inSource)
                    .toList();
        }

        private Key inSource(Key key) {
            return Key.of(logged.fill().source(), key.id());
        }

        Key inFilled(Key key) {
            return Key.of(logged.fill().collection(), key.id());
        }

        boolean orderCounts() {
            return source.isCapped(Key.first(logged.fill().source()));
        }

        Cursor<Version> images(Cursor<Folded> documents) {
            Cursor<Folded> taken = documents.filter(document -> take(document.key(), RawDocument.of(document.bytes())));
            if (!orderCounts()) {
                return taken.map(document -> image(document.key(), document.bytes()));
            }
            Cursor<Iterator<Version>> placed =
                    taken.map(document -> document.asImage(inFilled(document.key()), logged.at(), true)
                            .iterator());
            return Cursor.of(Iterators.concat(placed), placed::close);
        }

        /** The same for all of a collection's documents, which are too many to give an array each. They lose their order. */
        LentVersions images(FoldedDocuments documents) {
            return new LentVersions() {
                @Override
                public @Nullable Version nextHead() {
                    while (documents.nextChecked()) {
                        Key key = documents.key();
                        if (take(key, body())) {
                            return image(key, new byte[0]);
                        }
                    }
                    return null;
                }

                @Override
                public RawDocument body() {
                    return new RawDocument(documents.bytes(), documents.offset());
                }

                @Override
                public void close() {
                    documents.close();
                }
            };
        }

        private boolean take(Key key, RawDocument document) {
            boolean taken = wasTaken.test(key, document);
            if (taken) {
                onTaken.accept(document);
            }
            return taken;
        }

        private Version image(Key inSource, byte[] body) {
            return new Version(inFilled(inSource), logged.at(), 0, Version.Kind.IMAGE, body);
        }
    }

    private record Filled(Fill.Logged logged, Supplier<List<Share>> shares) {}

    /** Nothing is read until documents are asked for. {@code sums} sees each that is given. */
    Fills(Collection<Fill.Logged> fills, Function<Fill, Archive> origins, RunReader reader, @Nullable FillSums sums) {
        Map<String, List<Fill>> byRestore =
                fills.stream().map(Fill.Logged::fill).collect(Collectors.groupingBy(Fill::operation));
        Map<String, Supplier<GroupsAt>> sources = new HashMap<>();
        byRestore.forEach(
                (operation, its) -> sources.put(operation, Suppliers.memoize(() -> open(its, origins, reader))));
        for (Fill.Logged logged : fills) {
            Supplier<GroupsAt> source =
                    Objects.requireNonNull(sources.get(logged.fill().operation()));
            UUID collection = logged.fill().collection();
            Consumer<RawDocument> onTaken = sums == null ? _ -> {} : sums.of(collection);
            filled.put(collection, new Filled(logged, Suppliers.memoize(() -> shares(logged, source, onTaken))));
        }
    }

    List<Fill.Logged> all() {
        return filled.values().stream().map(Filled::logged).toList();
    }

    List<Share> in(KeyRange range) {
        return sharesOf(collection -> overlaps(collection, range));
    }

    List<Share> of(UUID collection) {
        Filled found = filled.get(collection);
        return found == null ? List.of() : found.shares().get();
    }

    List<Share> around(List<Key> keys) {
        return filled.isEmpty()
                ? List.of()
                : sharesOf(keys.stream().map(Key::collection).collect(Collectors.toSet())::contains);
    }

    /** Empty if nothing there was filled. It has one collection's sources open at a time. */
    List<Cursor<Version>> imagesIn(KeyRange range) {
        List<UUID> collections = filled.keySet().stream()
                .filter(collection -> overlaps(collection, range))
                .sorted(Comparator.comparing(Key::first))
                .toList();
        return collections.isEmpty()
                ? List.of()
                : List.of(Cursor.concat(collections, collection -> images(collection, range)));
    }

    List<Cursor<Version>> imagesOf(List<Key> sortedKeys) {
        return around(sortedKeys).stream()
                .map(share -> share.images(share.source().lookup(share.inSource(sortedKeys))))
                .toList();
    }

    private Cursor<Version> images(UUID collection, KeyRange range) {
        return Cursor.merge(in(KeyRange.of(collection)).stream()
                .map(share -> share.images(share.source().documents(share.inSource(range))))
                .toList());
    }

    private List<Share> sharesOf(Predicate<UUID> wanted) {
        return filled.entrySet().stream()
                .filter(each -> wanted.test(each.getKey()))
                .flatMap(each -> each.getValue().shares().get().stream())
                .toList();
    }

    private static boolean overlaps(UUID collection, KeyRange range) {
        return range.contains(Key.first(collection))
                || range.from().collection().equals(collection);
    }

    /** The restore has checked the time. Withdrawing it later does not change what the cluster was given. */
    private static GroupsAt open(List<Fill> fills, Function<Fill, Archive> origins, RunReader own) {
        Fill any = fills.getFirst();
        Archive archive = origins.apply(any);
        LedgerState ledger = archive.contents();
        RunReader reader = any.from() == null ? own : new RunReader(archive.store());
        List<Group> groups = Stream.concat(
                        fills.stream()
                                .flatMap(fill -> Stream.ofNullable(fill.sharding()))
                                .map(Fill.Sharding::leader),
                        fills.stream().flatMap(fill -> fill.owners().stream()))
                .distinct()
                .toList();
        Function<Group, GroupView> viewOf = group -> archive.group(group, ledger);
        return new GroupsAt(any.time(), groups, new GroupStates.Stored(any.time(), viewOf, reader, _ -> true));
    }

    /** A log that is taken up in an older copy, or under a later list of exclusions, may lack what the restore read. */
    private static Optional<String> lackIn(GroupAt owner, Fill fill) {
        return owner.collection(fill.source())
                .filter(CatalogEntry::isExcluded)
                .map(source -> "this store lacks " + source.namespace() + " at "
                        + fill.time().describe() + ", as it was excluded");
    }

    private static List<Share> shares(Fill.Logged logged, Supplier<GroupsAt> source, Consumer<RawDocument> onTaken) {
        Fill fill = logged.fill();
        GroupsAt owners = source.get().holding(fill.heldSince());
        for (Group owner : fill.owners()) {
            lackIn(source.get().stateHolding(owner.shard(), fill.source(), fill.heldSince()), fill)
                    .ifPresent(lack -> {
                        throw new Refused("cannot read the documents of restore " + fill.operation() + ": " + lack);
                    });
        }
        Optional<Ownership> ownership = Optional.ofNullable(logged.fill().sharding())
                .map(Fill.Sharding::config)
                .map(config -> new Ownership(new CollectionAt.Sharding(
                        config, source.get().routingOf(config, fill.heldSince()).chunks(config), List.of())));
        Set<UUID> erased = Set.copyOf(Objects.requireNonNullElse(fill.filledWithout(), List.of()));
        BiPredicate<Key, RawDocument> stayed = (key, _) -> erased.isEmpty() || !erased.contains(Fill.digest(key.id()));
        return logged.fill().owners().stream()
                .map(owner -> new Share(
                        logged,
                        owners.state(owner.shard()),
                        stayed.and((_, document) -> ownership.isEmpty()
                                || ownership.get().shardOf(document).equals(owner.shard())),
                        onTaken))
                .toList();
    }
}
