package cutline.selfcheck;

import com.google.common.collect.Iterables;
import com.mongodb.MongoException;
import cutline.archive.BadHistory;
import cutline.archive.Withdrawal;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.fold.CatalogEntry;
import cutline.job.AgentContext;
import cutline.mongo.Release;
import cutline.past.Comparables;
import cutline.run.Key;
import cutline.selfcheck.RecentWrites.Written;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One round of comparing a group's folded documents with its members' snapshots: those written lately, and ranges of a few
 * collections. Both sides are one group's own documents at one time, found by UUID, so migrations, DDL and expiry do not
 * come into it. A difference counts only if every member that answers has it, at two times.
 */
final class ClusterCheck {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterCheck.class);
    private static final Duration FOR_RECENT_WRITES = Duration.ofSeconds(1);
    private static final Duration FOR_RANGES = Duration.ofMillis(500);
    private static final int RANGES = 3;

    /** In a large store each id takes a request for every layer, so the first lookups are small. */
    private static final int FIRST_LOOKUP = 16;

    private static final int LARGEST_LOOKUP = 256;
    private static final int RANGES_AFTER_A_DIFFERENCE = 10;
    private static final int MOST_SUSPECTS = 200;

    private final AgentContext context;
    private final Clock clock;
    private final Moment moment;
    private final Witnesses members;
    private final MemberSnapshot member;
    private final Map<UUID, CatalogEntry> collections;
    private final Map<UUID, Map<Key, byte[]>> suspects = new LinkedHashMap<>();
    private @Nullable MongoException refusal;
    private boolean comparedAny;

    /** It passes over the collections that {@code withdrawn} has found wrong already. */
    ClusterCheck(AgentContext context, Moment moment, List<Withdrawal> withdrawn) {
        this.context = context;
        this.clock = context.clock();
        this.moment = moment;
        this.members = Witnesses.of(context);
        this.member = members.firstAt(moment.time());
        boolean readsCapped = Release.of(member.server()).readsCappedAtSnapshot();
        Set<UUID> inAnotherStore = moment.state().filledFromOtherStores();
        this.collections = moment.state().catalog().stream()
                .filter(Comparables::hasExactDocuments)
                .filter(collection -> !collection.isExcluded() && !inAnotherStore.contains(collection.uuid()))
                .filter(collection -> readsCapped || !collection.isCapped())
                .filter(collection -> withdrawn.stream().noneMatch(known -> isWithdrawn(collection, known)))
                .collect(Collectors.toMap(CatalogEntry::uuid, Function.identity()));
    }

    /** Tells {@code news} of each collection that it withdraws. Throws {@link MongoException} if no member answers. */
    void run(ClusterTime writtenAfter, Consumer<String> news) {
        compareRecent(RecentWrites.since(writtenAfter, member));
        compareRanges();
        if (refusal != null && !comparedAny) {
            throw refusal;
        }
        suspects.forEach((uuid, ids) -> confirm(collectionOf(uuid), ids).ifPresent(news));
    }

    private void compareRecent(List<Written> written) {
        List<Written> known = written.stream()
                .filter(write -> collections.containsKey(write.collection()))
                .toList();
        Duration start = clock.uptime();
        for (int next = 0, size = FIRST_LOOKUP;
                next < known.size() && clock.since(start).compareTo(FOR_RECENT_WRITES) < 0;
                next += size, size = Math.min(2 * size, LARGEST_LOOKUP)) {
            known.subList(next, Math.min(known.size(), next + size)).stream()
                    .collect(Collectors.groupingBy(
                            Written::collection, Collectors.mapping(Written::id, Collectors.toList())))
                    .forEach((uuid, ids) -> suspect(collectionOf(uuid), comparison -> comparison.ofIds(ids)));
        }
    }

    private void compareRanges() {
        List<CatalogEntry> some = new ArrayList<>(collections.values());
        Collections.shuffle(some);
        Duration start = clock.uptime();
        for (CatalogEntry collection : Iterables.limit(some, RANGES)) {
            if (clock.since(start).compareTo(FOR_RANGES) < 0) {
                suspect(collection, DocumentComparison::ofAnyRange);
            }
        }
    }

    /** DDL can make the server refuse a collection at an earlier time, which says nothing about the others. */
    private void suspect(CatalogEntry collection, Function<DocumentComparison, Map<Key, byte[]>> compare) {
        try {
            compare.apply(new DocumentComparison(moment.state(), member, collection))
                    .forEach((key, id) -> {
                        Map<Key, byte[]> ids = suspects.computeIfAbsent(collection.uuid(), _ -> new HashMap<>());
                        if (ids.size() < MOST_SUSPECTS) {
                            ids.put(key, id);
                        }
                    });
            comparedAny = true;
        } catch (MongoException e) {
            refusal = e;
            LOG.debug("{} was not compared", collection.namespace(), e);
        }
    }

    private Optional<String> confirm(CatalogEntry collection, Map<Key, byte[]> ids) {
        // More of the wrong documents tell better how long this has been going on.
        for (int i = 0; i < RANGES_AFTER_A_DIFFERENCE; i++) {
            suspect(collection, DocumentComparison::ofAnyRange);
        }
        Map<Key, byte[]> wrong = differing(moment, collection, ids);
        if (wrong.isEmpty()) {
            return Optional.empty();
        }
        ClusterTime lastGood = new Onset(moment, member, collection, wrong).lastGoodTime();
        Optional<Moment> later = moment.later(clock);
        if (later.isEmpty() || differing(later.get(), collection, wrong).isEmpty()) {
            return Optional.empty();
        }

        String reason = "in %s, the store does not give what the cluster held in %s at %s, for %s of those compared"
                .formatted(
                        context.group().name(),
                        collection.namespace(),
                        moment.time().describe(),
                        Units.count(wrong.size(), "document"));
        BadHistory bad = new BadHistory(
                context.group().id(),
                BadHistory.Kind.WRONG,
                lastGood,
                later.get().time());
        return new Renames(moment.archive(), context.group()).report(bad, collection, reason, clock.now())
                ? Optional.of(reason)
                : Optional.empty();
    }

    private Map<Key, byte[]> differing(Moment at, CatalogEntry collection, Map<Key, byte[]> ids) {
        return at.state().collection(collection.uuid()).isEmpty()
                ? Map.of()
                : members.agreeOn(
                        at.time(),
                        each -> new DocumentComparison(at.state(), each, collection).ofIds(List.copyOf(ids.values())));
    }

    static @Nullable String scopeOf(CatalogEntry collection) {
        return Withdrawal.scopeFor(collection.namespace());
    }

    private static boolean isWithdrawn(CatalogEntry collection, Withdrawal known) {
        BadHistory cause = known.cause();
        return cause != null
                && cause.kind() == BadHistory.Kind.WRONG
                && !cause.after().equals(ClusterTime.MAX)
                && (known.only() == null || known.only().equals(scopeOf(collection)));
    }

    private CatalogEntry collectionOf(UUID uuid) {
        return Objects.requireNonNull(collections.get(uuid));
    }
}
