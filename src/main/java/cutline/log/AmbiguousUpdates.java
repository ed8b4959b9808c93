package cutline.log;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.Irregularity;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.mongo.Server;
import cutline.oplog.DiffListener;
import cutline.oplog.Namespaces;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the primary's document in place of a diff that {@linkplain cutline.bson.Diff#isAmbiguous does not say} what it left.
 * Finding those takes a look at each updated document, so a slice gets only so much time for it, or the log would fall behind. No
 * answer rests on it: where it has not been done, the fold refuses the document.
 */
final class AmbiguousUpdates implements DiffListener {
    private static final Logger LOG = LoggerFactory.getLogger(AmbiguousUpdates.class);
    private static final int MOST_OF_A_KIND = 50_000;
    private static final int IDS_IN_A_READ = 500;
    private static final int LONGEST_ID_BYTES = 1024;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** For finding the documents, and as much again for fetching them. */
    private static final Duration TIME_FOR_A_SLICE = Duration.ofSeconds(2);

    private final Supplier<Server> member;
    private final Supplier<Server> primary;

    /** So that a collection which cannot be read quickly holds up one slice a minute, and not each. */
    private final Cache<UUID, Boolean> unreadable =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

    /** These are counted apart, so that a flood of common updates leaves room for them. */
    private final List<Update> deletingFields = new ArrayList<>();

    private final List<Update> others = new ArrayList<>();

    private record Update(Key key, ClusterTime time, String db, byte[] id) {}

    /** @param member one that has applied every entry read so far */
    AmbiguousUpdates(Supplier<Server> member, Supplier<Server> primary) {
        this.member = member;
        this.primary = primary;
    }

    @Override
    public void accept(Version diff, String namespace, RawDocument target) {
        RawDocument changes = RawDocument.of(diff.body());
        if (deletingFields.size() < MOST_OF_A_KIND && Irregularity.deletesField(changes)) {
            note(deletingFields, diff, namespace, target);
        } else if (others.size() < MOST_OF_A_KIND
                && (diff.ordinal() == Version.REPLAYABLE || Irregularity.changesArray(changes))) {
            note(others, diff, namespace, target);
        }
    }

    /** Ends a slice. The result is applied to its sorted versions, on any thread. */
    UnaryOperator<Cursor<Version>> endSlice() {
        List<Update> updates =
                Stream.concat(deletingFields.stream(), others.stream()).toList();
        deletingFields.clear();
        others.clear();
        if (updates.isEmpty()) {
            return UnaryOperator.identity();
        }
        Server source = member.get();
        return sorted -> resolve(sorted, updates, irregularBefore(updates, source));
    }

    private static void note(List<Update> updates, Version diff, String namespace, RawDocument target) {
        int dot = namespace.indexOf('.');
        String db = namespace.substring(0, dot);
        if (Namespaces.isUserDatabase(db)
                && !namespace.startsWith(Namespaces.BUCKETS_PREFIX, dot + 1)
                && target.length() <= LONGEST_ID_BYTES) {
            updates.add(new Update(diff.key(), diff.time(), db, Ids.only(target)));
        }
    }

    private Set<Key> irregularBefore(List<Update> updates, Server source) {
        Set<Key> irregular = new HashSet<>();
        Stopwatch spent = Stopwatch.createStarted();
        // The smallest first, so that a flood in one collection costs no other its look.
        updates.stream().collect(Collectors.groupingBy(update -> update.key().collection())).values().stream()
                .sorted(Comparator.comparingInt(List::size))
                .flatMap(ofOne -> Lists.partition(ofOne, IDS_IN_A_READ).stream())
                .takeWhile(_ -> hasTime(spent))
                .forEach(some -> {
                    ClusterTime first = some.stream().map(Update::time).reduce(ClusterTime.MAX, ClusterTime::min);
                    read(source, some, first.previous()).forEach((key, document) -> {
                        if (Irregularity.isIn(document)) {
                            irregular.add(key);
                        }
                    });
                });
        return irregular;
    }

    private Cursor<Version> resolve(Cursor<Version> sorted, List<Update> updates, Set<Key> irregular) {
        Map<Key, Update> byKey = new HashMap<>();
        updates.forEach(update -> byKey.put(update.key(), update));
        Stopwatch spent = Stopwatch.createUnstarted();
        PeekingIterator<Version> versions = Iterators.peekingIterator(sorted);
        return Cursor.until(
                () -> {
                    if (!versions.hasNext()) {
                        return null;
                    }
                    Version version = versions.next();
                    Update update = byKey.get(version.key());
                    if (update == null || version.kind() == Kind.DELETE) {
                        return version;
                    }
                    boolean resolvable = version.kind() == Kind.DIFF
                            && irregular.contains(version.key())
                            && endsItsTime(version, versions);
                    if (Irregularity.isIn(RawDocument.of(version.body()))) {
                        irregular.add(version.key());
                    }
                    return resolvable && hasTime(spent) ? asStored(version, update, spent) : version;
                },
                sorted::close);
    }

    /** A snapshot shows only a transaction's last write to a document. */
    private static boolean endsItsTime(Version version, PeekingIterator<Version> later) {
        return !later.hasNext()
                || !later.peek().key().equals(version.key())
                || !later.peek().time().equals(version.time());
    }

    private static boolean hasTime(Stopwatch spent) {
        return spent.elapsed().compareTo(TIME_FOR_A_SLICE) < 0;
    }

    private Version asStored(Version diff, Update update, Stopwatch spent) {
        spent.start();
        RawDocument stored = read(primary.get(), List.of(update), diff.time()).get(diff.key());
        spent.stop();
        return stored == null
                ? diff
                : new Version(diff.key(), diff.time(), diff.ordinal(), Kind.REPLACE, stored.copy());
    }

    /** As many of these documents of one collection as one reply holds. None if the server will not say. */
    private Map<Key, RawDocument> read(Server server, List<Update> updates, ClusterTime time) {
        UUID collection = updates.getFirst().key().collection();
        Map<Key, RawDocument> found = new HashMap<>();
        if (unreadable.getIfPresent(collection) != null) {
            return found;
        }
        BsonDocument find = Fields.of("find", collection, "batchSize", updates.size(), "singleBatch", true)
                .append(
                        "filter",
                        Fields.of(
                                "_id",
                                Ids.among(updates.stream().map(Update::id).toList())))
                .append("readConcern", Server.snapshotAt(time));
        try {
            RawDocument reply = RawDocument.of(server.run(updates.getFirst().db(), find, PATIENCE));
            for (Field each :
                    reply.require("cursor").document().require("firstBatch").document()) {
                found.put(Key.of(collection, SortKey.ofId(each.document())), each.document());
            }
        } catch (MongoException e) {
            LOG.debug("updated documents of collection {} could not be read", collection, e);
            unreadable.put(collection, true);
        }
        return found;
    }
}
