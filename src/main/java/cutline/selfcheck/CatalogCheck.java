package cutline.selfcheck;

import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.GroupView;
import cutline.archive.Manifest;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.job.AgentContext;
import cutline.selfcheck.CatalogComparison.Difference;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a group copied again if its folded catalog is not its members'. A difference counts if every member that answers has
 * it, at two times: while an index is built on one member after another, no copy would be right. Nothing tells when it came in, so the
 * collections that differ are withdrawn from the last backup on.
 */
public record CatalogCheck(AgentContext context, Archive archive) {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogCheck.class);

    /** Returns a line about what differs, if anything does. */
    public List<String> run() {
        Optional<Moment> newest = Moment.newest(archive, context.group());
        try {
            return newest.map(this::run).orElse(List.of());
        } catch (MongoException unanswered) {
            LOG.debug("the catalog will be compared at a later time", unanswered);
        }
        // A member that has just started has no snapshot of the time before.
        try {
            return newest.flatMap(moment -> moment.later(context.clock()))
                    .map(this::run)
                    .orElse(List.of());
        } catch (MongoException unanswered) {
            return List.of(
                    "the catalog of " + context.group().name() + " was not compared: " + unanswered.getMessage());
        }
    }

    private List<String> run(Moment first) {
        Witnesses members = Witnesses.of(context);
        Map<UUID, Difference> lasting = differences(members, first);
        Optional<Moment> second = lasting.isEmpty() ? Optional.empty() : first.later(context.clock());
        lasting.keySet()
                .retainAll(second.map(moment -> differences(members, moment).keySet())
                        .orElse(Set.of()));
        if (lasting.isEmpty()) {
            return List.of();
        }

        String reason = "in " + context.group().name() + ", "
                + Units.some(lasting.values().stream()
                        .map(Difference::sentence)
                        .sorted()
                        .toList());
        BadHistory bad = new BadHistory(context.group().id(), BadHistory.Kind.WRONG, lastGoodTime(first), first.time());
        List<String> scopes = lasting.values().stream()
                .flatMap(each -> each.scopes().stream())
                .distinct()
                .sorted()
                .toList();
        archive.withdrawals().reportEach(bad, scopes, reason, context.clock().now());
        return List.of(reason);
    }

    /** Release 0.1.0 stored some definitions wrongly, and its backups compared none. So none of its times is known to be good. */
    static ClusterTime lastGoodTime(Moment differing) {
        Archive archive = differing.archive();
        GroupView view = differing.view();
        boolean restsOnFirstRelease = view.bases().stream()
                .filter(base -> view.lineOf(base).equals(view.lineOf(differing.base())))
                .anyMatch(base -> !new Manifest(archive.store(), base.manifest()).hasIdsAsStored());
        return restsOnFirstRelease
                ? ClusterTime.MIN
                : archive.contents().lastDone().map(Outcome::time).orElse(ClusterTime.MIN);
    }

    private static Map<UUID, Difference> differences(Witnesses members, Moment moment) {
        return members.agreeOn(moment.time(), member -> {
            CatalogComparison comparison = new CatalogComparison(moment.state());
            member.listCatalog(comparison::add);
            return comparison.differences();
        });
    }
}
