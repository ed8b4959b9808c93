package cutline.log;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import com.mongodb.MongoException;
import cutline.archive.Unexamined;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.Irregularity;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.log.NotedUpdates.Update;
import cutline.mongo.Server;
import cutline.oplog.DiffListener;
import cutline.oplog.Namespaces;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the primary's document in place of a diff that {@linkplain cutline.bson.Diff#isAmbiguous does not say} what it left.
 * Finding those takes a look at each updated document, so each round of them gets only so much time, or the log would fall behind. No
 * answer rests on it: where it has not been done, the fold refuses the document, and the log's state says that it is {@link Unexamined}.
 * A slice with a flood of them spares the member the look at {@link RegularCollections}, and says the same.
 */
final class AmbiguousUpdates implements DiffListener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AmbiguousUpdates.class);
    private static final int IDS_IN_A_READ = 500;
    private static final int LONGEST_ID_BYTES = 1024;
    private static final Duration TIME_FOR_A_ROUND = Duration.ofSeconds(2);

    /** To look at fewer costs less than the search that a note causes in each backup and self-check. */
    static final int UPDATES_IN_A_FLOOD = 2000;

    private final Supplier<Server> member;
    private final Supplier<Server> primary;
    private final RegularCollections regular;
    private final Duration timeForARound;
    private final NotedUpdates noted = new NotedUpdates();
    private final Map<UUID, Unexamined> passedOver = new HashMap<>();
    private int updatesInSlice;

    /** More rounds at once would slow the member, and each other past their time. */
    private final Semaphore turns = new Semaphore(2, true);

    /** So that a collection which cannot be read quickly holds up one slice a minute, and not each. */
    private final Cache<UUID, Boolean> unreadable =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

    /** @param member one that has applied every entry read so far */
    AmbiguousUpdates(Supplier<Server> member, Supplier<Server> primary, RegularCollections regular) {
        this(member, primary, regular, TIME_FOR_A_ROUND);
    }

    /** @param timeForARound for finding the documents, and as much again for fetching them */
    AmbiguousUpdates(
            Supplier<Server> member, Supplier<Server> primary, RegularCollections regular, Duration timeForARound) {
        this.regular = regular;
        this.member = member;
        this.primary = primary;
        this.timeForARound = timeForARound;
    }

    /** Takes each version that is stored, before any diff that follows it. */
    void accept(Version stored) {
        regular.accept(stored);
    }

    @Override
    public void accept(Version diff, String namespace, RawDocument target) {
        RawDocument changes = RawDocument.of(diff.body());
        if (!Irregularity.canMakeAmbiguous(changes, diff.ordinal() == Version.REPLAYABLE)) {
            return;
        }
        int dot = namespace.indexOf('.');
        String db = namespace.substring(0, dot);
        if (!Namespaces.isUserDatabase(db) || namespace.startsWith(Namespaces.BUCKETS_PREFIX, dot + 1)) {
            return;
        }
        updatesInSlice++;
        if (target.length() > LONGEST_ID_BYTES
                || (isFlooded() && regular.contains(diff.key().collection(), Duration.ZERO))) {
            passOver(diff, passedOver);
        } else {
            noted.add(new Update(diff.key(), diff.time(), db, Ids.only(target), Irregularity.deletesField(changes)));
        }
    }

    /** A slice of many rounds would show no progress for too long. */
    boolean fillsASlice() {
        return noted.fillsARound();
    }

    /**
     * Ends a slice. The result must be applied to its sorted versions, on any thread.
     *
     * @param unexamined is filled, by collection, as those are read
     */
    UnaryOperator<Cursor<Version>> endSlice(Map<UUID, Unexamined> unexamined) {
        unexamined.putAll(passedOver);
        passedOver.clear();
        boolean flooded = isFlooded();
        updatesInSlice = 0;
        if (noted.isEmpty()) {
            return UnaryOperator.identity();
        }
        Server source = member.get();
        Cursor<NavigableMap<Key, Update>> rounds = noted.takeRounds();
        return sorted -> Cursor.until(new Resolution(sorted, rounds, source, flooded, unexamined)::next, () -> {
            rounds.close();
            sorted.close();
        });
    }

    private boolean isFlooded() {
        return updatesInSlice > UPDATES_IN_A_FLOOD;
    }

    private static void passOver(Version diff, Map<UUID, Unexamined> unexamined) {
        UUID collection = diff.key().collection();
        unexamined.merge(collection, new Unexamined(collection, diff.time(), diff.time()), Unexamined::and);
    }

    @Override
    public void close() {
        noted.close();
    }

    /** One slice's versions, with one round of its updates in memory. */
    private final class Resolution {
        private final PeekingIterator<Version> versions;
        private final Cursor<NavigableMap<Key, Update>> rounds;
        private final Server source;
        private final boolean flooded;
        private final Map<UUID, Unexamined> unexamined;
        private final Stopwatch fetching = Stopwatch.createUnstarted();
        private NavigableMap<Key, Update> round = new TreeMap<>();
        private Look look = new Look(new HashSet<>(), Set.of());

        Resolution(
                Cursor<Version> sorted,
                Cursor<NavigableMap<Key, Update>> rounds,
                Server source,
                boolean flooded,
                Map<UUID, Unexamined> unexamined) {
            this.unexamined = unexamined;
            this.versions = Iterators.peekingIterator(sorted);
            this.rounds = rounds;
            this.source = source;
            this.flooded = flooded;
        }

        @Nullable
        Version next() {
            if (!versions.hasNext()) {
                return null;
            }
            Version version = versions.next();
            Update update = updateOf(version.key());
            if (update == null || version.kind() == Kind.DELETE) {
                return version;
            }
            boolean resolvable =
                    version.kind() == Kind.DIFF && look.irregular().contains(version.key()) && endsItsTime(version);
            if (Irregularity.isIn(RawDocument.of(version.body()))) {
                look.irregular().add(version.key());
            }
            Version stored = resolvable && hasTime(fetching) ? asStored(version, update) : version;
            if (stored.kind() == Kind.DIFF && (resolvable || look.unseen().contains(version.key()))) {
                passOver(stored, unexamined);
            }
            return stored;
        }

        private @Nullable Update updateOf(Key key) {
            while (round.ceilingKey(key) == null && rounds.hasNext()) {
                round = rounds.next();
                look = flooded ? lookAtSuspects(round.values(), source) : lookInTurn(round.values(), source);
                fetching.reset();
            }
            return round.get(key);
        }

        /** A snapshot shows only a transaction's last write to a document. */
        private boolean endsItsTime(Version version) {
            return !versions.hasNext()
                    || !versions.peek().key().equals(version.key())
                    || !versions.peek().time().equals(version.time());
        }

        private Version asStored(Version diff, Update update) {
            fetching.start();
            RawDocument stored = read(primary.get(), List.of(update), diff.time())
                    .orElse(Map.of())
                    .get(diff.key());
            fetching.stop();
            return stored == null
                    ? diff
                    : new Version(diff.key(), diff.time(), diff.ordinal(), Kind.REPLACE, stored.copy());
        }
    }

    /** What the documents of a round were like before their updates. */
    private record Look(Set<Key> irregular, Set<Key> unseen) {}

    /** These were noted before the flood showed, or before the store had answered. */
    private Look lookAtSuspects(Collection<Update> updates, Server source) {
        Stopwatch waited = Stopwatch.createStarted();
        Map<Boolean, List<Update>> spared = updates.stream()
                .collect(Collectors.partitioningBy(
                        update -> regular.contains(update.key().collection(), timeForARound.minus(waited.elapsed()))));
        Look look = lookInTurn(spared.getOrDefault(false, List.of()), source);
        spared.getOrDefault(true, List.of()).forEach(update -> look.unseen().add(update.key()));
        return look;
    }

    private Look lookInTurn(Collection<Update> updates, Server source) {
        try {
            turns.acquire();
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
        try {
            return lookBefore(updates, source);
        } finally {
            turns.release();
        }
    }

    private Look lookBefore(Collection<Update> updates, Server source) {
        Set<Key> irregular = new HashSet<>();
        Set<Key> unseen = new HashSet<>();
        Stopwatch spent = Stopwatch.createStarted();
        // So that a flood of common updates, or a flood in one collection, costs no other its look.
        List<List<Update>> reads = updates.stream()
                .sorted(Comparator.comparing(Update::deletesField).reversed())
                .collect(Collectors.groupingBy(update -> update.key().collection()))
                .values()
                .stream()
                .sorted(Comparator.comparingInt(List::size))
                .flatMap(ofOne -> Lists.partition(ofOne, IDS_IN_A_READ).stream())
                .toList();
        for (List<Update> some : reads) {
            ClusterTime first = some.stream().map(Update::time).reduce(ClusterTime.MAX, ClusterTime::min);
            List<Update> unread = some;
            while (!unread.isEmpty() && hasTime(spent)) {
                Map<Key, RawDocument> found =
                        read(source, unread, first.previous()).orElse(null);
                if (found == null) {
                    break;
                }
                found.forEach((key, document) -> {
                    if (Irregularity.isIn(document)) {
                        irregular.add(key);
                    }
                });
                // Only a reply with none of them shows that the rest did not exist, as the last may have been full.
                List<Update> rest = unread.stream()
                        .filter(update -> !found.containsKey(update.key()))
                        .toList();
                unread = rest.size() < unread.size() ? rest : List.of();
            }
            unread.forEach(update -> unseen.add(update.key()));
        }
        return new Look(irregular, unseen);
    }

    private boolean hasTime(Stopwatch spent) {
        return spent.elapsed().compareTo(timeForARound) < 0;
    }

    /** As many of these documents of one collection as one reply holds. Empty if the server will not say. */
    private Optional<Map<Key, RawDocument>> read(Server server, List<Update> updates, ClusterTime time) {
        UUID collection = updates.getFirst().key().collection();
        Map<Key, RawDocument> found = new HashMap<>();
        if (unreadable.getIfPresent(collection) != null) {
            return Optional.empty();
        }
        BsonDocument find = Fields.of("find", collection, "batchSize", updates.size(), "singleBatch", true)
                .append(
                        "filter",
                        Fields.of(
                                "_id",
                                Ids.among(updates.stream().map(Update::id).toList())))
                .append("readConcern", Server.snapshotAt(time));
        try {
            RawDocument reply = RawDocument.of(server.run(updates.getFirst().db(), find, timeForARound));
            for (Field each :
                    reply.require("cursor").document().require("firstBatch").document()) {
                found.put(Key.of(collection, SortKey.ofId(each.document())), each.document());
            }
        } catch (MongoException e) {
            LOG.debug("updated documents of collection {} could not be read", collection, e);
            unreadable.put(collection, true);
            return Optional.empty();
        }
        return Optional.of(found);
    }
}
