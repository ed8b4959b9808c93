package cutline.selfcheck;

import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LogState;
import cutline.archive.Manifest;
import cutline.archive.Outcome;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.fold.CatalogEntry;
import cutline.job.AgentContext;
import cutline.mongo.Connector;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.past.GroupAt;
import cutline.selfcheck.CatalogComparison.Difference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a group copied again if its folded catalog is not its members'. A difference counts if every member that answers has
 * it, at two times: while an index is built on one member after another, no copy would be right. Nothing tells when it came in, so the
 * collections that differ are withdrawn from the last backup on.
 *
 * @param base the image that the log is folded onto, which no backup need have entered yet
 * @param pause waits a moment for the log
 */
public record CatalogCheck(Archive archive, GroupView view, Base base, Clock clock, Runnable pause) {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogCheck.class);

    /**
     * Compares the agent's own group at {@code time}, which the log has reached, or later. Returns a line about what
     * differs, if anything does, and throws if it cannot tell.
     */
    public List<String> run(AgentContext context, ClusterTime time) {
        return run(Witnesses.of(context), time);
    }

    /** The same for another group. */
    public List<String> run(Connector connector, Shard shard, ClusterTime time) {
        return run(Witnesses.of(connector, shard), time);
    }

    private List<String> run(Witnesses members, ClusterTime time) {
        Map<UUID, Difference> lasting = differencesFrom(members, time);
        if (!lasting.isEmpty()) {
            // A log that goes on also proves that those members have its history, and not that of older disks.
            ClusterTime later = awaitLogged(log().settled().next()).log().settled();
            lasting.keySet().retainAll(differencesFrom(members, later).keySet());
        }
        if (lasting.isEmpty()) {
            return List.of();
        }
        String reason = "in " + view.group().name() + ", "
                + Units.some(lasting.values().stream()
                        .map(Difference::sentence)
                        .sorted()
                        .toList());
        BadHistory bad = new BadHistory(view.group().id(), BadHistory.Kind.WRONG, lastGoodTime(), log().settled());
        List<String> scopes = lasting.values().stream()
                .flatMap(each -> each.scopes().stream())
                .distinct()
                .sorted()
                .toList();
        archive.withdrawals().reportEach(bad, scopes, reason, clock.now());
        return List.of(reason);
    }

    /**
     * A backup is done only once its catalogs have agreed at its time. Release 0.1.0 stored some definitions wrongly, and its
     * backups compared none. So none of its times is known to be good.
     */
    ClusterTime lastGoodTime() {
        boolean restsOnFirstRelease = view.bases().contains(base)
                && view.bases().stream()
                        .filter(each -> view.lineOf(each).equals(view.lineOf(base)))
                        .anyMatch(each -> !new Manifest(archive.store(), each.manifest()).hasIdsAsStored());
        return restsOnFirstRelease
                ? ClusterTime.MIN
                : archive.contents()
                        .lastDone()
                        .map(Outcome::time)
                        .orElse(view.log().beforeFirstTime());
    }

    private Map<UUID, Difference> differencesFrom(Witnesses members, ClusterTime time) {
        GroupAt stored = new GroupAt(archive.store(), view.sources(base, time));
        try {
            return members.agreeOn(time, member -> {
                CatalogComparison comparison = new CatalogComparison(stored);
                member.listCatalog(comparison::add);
                return comparison.differences();
            });
        } catch (MongoException unanswered) {
            LOG.debug("the catalog is compared at a later time", unanswered);
            return members.agreeOnThePresent(member -> newestDifferences(member, time));
        }
    }

    /** It needs no older snapshot, which a member lacks if it has just started, or if the log is far behind. */
    private Map<UUID, Difference> newestDifferences(Server member, ClusterTime notBefore) {
        List<CatalogEntry> live = new ArrayList<>();
        ClusterTime time = MemberSnapshot.listNewestCatalog(
                member, notBefore, listed -> CatalogComparison.entryIn(listed).ifPresent(live::add));
        CatalogComparison comparison = new CatalogComparison(
                new GroupAt(archive.store(), awaitLogged(time).sources(base, time)));
        live.forEach(comparison::compare);
        return comparison.differences();
    }

    private GroupView awaitLogged(ClusterTime time) {
        while (log().isBehind(time)) {
            pause.run();
        }
        GroupView later = archive.group(view.group(), archive.contents());
        if (!later.isLogWhole(base.from(), time)) {
            throw new LogBroke(view.group());
        }
        return later;
    }

    private LogState log() {
        return archive.log(view.group().id()).tail().state();
    }

    /** There is nothing left to compare with, and the group needs a new image in any case. */
    public static final class LogBroke extends RuntimeException {
        private static final long serialVersionUID = 1;

        private LogBroke(Group group) {
            super("the log of " + group.name() + " broke while its catalog was compared");
        }
    }
}
