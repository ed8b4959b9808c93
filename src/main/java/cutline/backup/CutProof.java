package cutline.backup;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Group;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.archive.Sources;
import cutline.archive.Withdrawal;
import cutline.backup.ClientView.Misroute;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.fold.Fold;
import cutline.fold.Folded;
import cutline.job.HeldLease;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import cutline.store.MissingObject;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * Holds a cut against a {@link ClientView}, so that "done" does not rest on the agents' word alone. Clients must reach the
 * replica sets that were copied, and each group's catalog, read back from the store, must have every collection that they saw.
 * What it finds is withdrawn until the group has a new image.
 */
final class CutProof {
    private static final int GROUPS_AT_ONCE = 16;

    private final Archive archive;
    private final HeldLease heldLease;
    private final Clock clock;
    private Set<UUID> lackedAtLastCut = Set.of();

    CutProof(Archive archive, HeldLease heldLease, Clock clock) {
        this.archive = archive;
        this.heldLease = heldLease;
        this.clock = clock;
    }

    /** False if a later cut is needed. Throws {@link Failure} if none would do better. */
    boolean holds(ClusterTime time, List<CutShare> shares, ClientView seen, LedgerState ledger) {
        shares.forEach(share -> requireReached(share, seen.misroutes(), ledger, time));
        Set<UUID> lacked = new HashSet<>();
        boolean readable = true;
        for (List<CutShare> some : Lists.partition(shares, GROUPS_AT_ONCE)) {
            List<Optional<Map<UUID, String>>> results =
                    heldLease.waiting(() -> archive.store().each(some, share -> lacking(share, seen, time)));
            for (int i = 0; i < some.size(); i++) {
                readable &= results.get(i).isPresent();
                Map<UUID, String> lacking = results.get(i).orElse(Map.of());
                lacked.addAll(lacking.keySet());
                // A server's snapshot of its catalog is trusted no further here than in the self-check: it takes two.
                giveUp(
                        some.get(i),
                        Maps.filterKeys(lacking, lackedAtLastCut::contains).values(),
                        ledger,
                        time);
            }
        }
        lackedAtLastCut = lacked;
        return readable && lacked.isEmpty();
    }

    /** Whether the store has known another replica set under {@code group}'s name. */
    static boolean hasNamesake(Group group, LedgerState ledger) {
        return ledger.groups().stream()
                .anyMatch(other ->
                        other.name().equals(group.name()) && !other.id().equals(group.id()));
    }

    static Failure failureFor(Misroute misroute) {
        return new Failure(
                describe(misroute) + ", so no backup has what is written there. Save that data, stop those servers,"
                        + " and restart every router and every member of the other shards");
    }

    private static String describe(Misroute misroute) {
        return "%s takes %s for shard %s, but that is an earlier replica set of the same name"
                .formatted(misroute.sender(), Units.some(misroute.hosts()), misroute.shard());
    }

    /** A namesake that has been stopped may have taken writes before. */
    private void requireReached(CutShare share, List<Misroute> misroutes, LedgerState ledger, ClusterTime time) {
        for (Misroute misroute : misroutes) {
            if (misroute.shard().equals(share.group().shard())
                    && (misroute.answers() || hasNamesake(share.group(), ledger))) {
                ClusterTime joined = share.stored().log().epochs().getFirst().start();
                archive.withdrawals()
                        .report(wrongAfter(joined.previous(), share, time), null, describe(misroute), clock.now());
                throw failureFor(misroute);
            }
        }
    }

    /** The collections that clients saw on the group and the store lacks. Empty if the store could not be read. */
    private Optional<Map<UUID, String>> lacking(CutShare share, ClientView seen, ClusterTime time) {
        Map<UUID, String> shown = seen.collections().getOrDefault(share.group().shard(), Map.of());
        try {
            Set<Key> stored = shown.isEmpty() ? Set.of() : catalogKeys(share, time);
            return Optional.of(Map.copyOf(Maps.filterKeys(shown, uuid -> !stored.contains(Key.ofCatalogEntry(uuid)))));
        } catch (Damaged damaged) {
            share.followUp(damaged.key(), archive, clock).forEach(heldLease::post);
        } catch (MissingObject missing) {
            share.followUp(missing.key(), archive, clock).forEach(heldLease::post);
        }
        return Optional.empty();
    }

    private Set<Key> catalogKeys(CutShare share, ClusterTime time) {
        Sources sources = share.stored().sources(share.base(), time);
        KeyRange catalog = KeyRange.of(Key.CATALOG);
        Cursor<Version> versions =
                new RunReader(archive.store()).scan(sources.runs().in(catalog), catalog);
        return Set.copyOf(new Fold(sources.from(), time)
                .documents(versions)
                .map(Folded::key)
                .toList());
    }

    private void giveUp(CutShare share, Collection<String> namespaces, LedgerState ledger, ClusterTime time) {
        if (namespaces.isEmpty()) {
            return;
        }
        List<String> names =
                namespaces.stream().map(Withdrawal::visible).sorted().toList();
        String reason =
                "clients see " + Units.some(names) + " on " + share.group().name() + ", which the store lacks";
        ClusterTime lastGood =
                ledger.lastDone().map(Outcome::time).orElse(share.stored().log().beforeFirstTime());
        archive.withdrawals().reportEach(wrongAfter(lastGood, share, time), names, reason, clock.now());
        heldLease.post(reason);
        if (share.copied()) {
            throw new Failure(reason + " even after a new copy. Its members differ; resync those that are wrong");
        }
    }

    /** A finding that is still open keeps its time, so that it is recorded once. */
    private BadHistory wrongAfter(ClusterTime lastGood, CutShare share, ClusterTime time) {
        return new BadHistory(
                share.group().id(),
                BadHistory.Kind.WRONG,
                lastGood,
                archive.withdrawals().imageWantedAfter(share.stored()).orElse(time));
    }
}
