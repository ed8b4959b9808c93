package cutline.inspect;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.archive.Span;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.mongo.FilterJudge;
import cutline.mongo.Server;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonValue;

/** The ids that a collection has in the bases and logs of the restorable times, whichever time and shard each belongs to. */
record StoredIds(ArchiveView view, RunReader reader) {
    private static final int JUDGED_AT_ONCE = 10_000;

    boolean hasAny(UUID collection, List<BsonValue> ids) {
        List<Key> keys = ids.stream()
                .map(id -> Key.of(collection, SortKey.of(id)))
                .distinct()
                .sorted()
                .toList();
        return !keys.isEmpty()
                && runsIn(KeyRange.of(collection)).anyMatch(runs -> {
                    try (Cursor<Version> versions = reader.lookup(runs, keys)) {
                        return versions.hasNext();
                    }
                });
    }

    /** Those that equal any of {@code ids} under the collection's collation. The store is sorted by bytes, so it reads every id of their types. */
    List<BsonValue> spellingsOf(List<BsonValue> ids, CatalogEntry collection, Server server) {
        Set<BsonValue> found = new LinkedHashSet<>();
        ids.stream()
                .filter(id -> id.isString() || id.isSymbol() || id.isDocument())
                .map(id -> ofSameType(collection.uuid(), id))
                .distinct()
                .forEach(range -> runsIn(range).forEach(runs -> {
                    try (Cursor<BsonValue> stored = reader.scan(runs, range)
                            .filter(version ->
                                    version.kind() != Version.Kind.DIFF && version.kind() != Version.Kind.DELETE)
                            .map(version -> Lookup.id(
                                    RawDocument.of(Ids.only(version.body())).decode()))) {
                        Iterators.partition(stored, JUDGED_AT_ONCE)
                                .forEachRemaining(some -> found.addAll(equalTo(ids, some, collection, server)));
                    }
                }));
        return List.copyOf(found);
    }

    /** Only a server knows what a collation makes equal. */
    static List<BsonValue> equalTo(List<BsonValue> ids, List<BsonValue> among, CatalogEntry collection, Server server) {
        return FilterJudge.unchecked(Fields.of("_id", Ids.among(documentsOf(ids))), collection.options(), server)
                .outlastingElections()
                .matching(documentsOf(among))
                .stream()
                .mapToObj(among::get)
                .toList();
    }

    private static List<byte[]> documentsOf(List<BsonValue> ids) {
        return List.copyOf(
                Lists.transform(ids, id -> RawDocument.of(Fields.of("_id", id)).copy()));
    }

    private static KeyRange ofSameType(UUID collection, BsonValue id) {
        byte type = SortKey.of(id)[0];
        return new KeyRange(Key.of(collection, new byte[] {type}), Key.of(collection, new byte[] {(byte) (type + 1)}));
    }

    /** One list for each group. */
    private Stream<List<RunRef>> runsIn(KeyRange range) {
        List<Span> spans = view.restorable();
        return view.groups().stream()
                .map(group -> spans.stream()
                        .flatMap(span -> runsIn(range, group, span).stream())
                        .distinct()
                        .toList());
    }

    private List<RunRef> runsIn(KeyRange range, GroupView group, Span span) {
        List<RunRef> runs = new ArrayList<>();
        Stream<Base> bases = group.keptBaseAt(span.from()).stream();
        if (view.window().contains(span.from())) {
            Optional<Base> first = group.coverage().baseFor(span.from());
            runs.addAll(group.logRuns(first.map(Base::from).orElse(span.from()), span.to())
                    .in(range));
            // Compaction adds no id, but a new image may.
            bases = Stream.concat(
                    first.stream(),
                    group.bases().stream().filter(base -> span.contains(base.time()) && !group.isCompacted(base)));
        }
        bases.forEach(base -> runs.addAll(group.runsOf(base.manifest())));
        return runs;
    }
}
