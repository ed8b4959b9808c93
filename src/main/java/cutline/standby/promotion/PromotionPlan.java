package cutline.standby.promotion;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.control.Control;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.mongo.ValidatorSyntax;
import cutline.past.CatalogSummary;
import cutline.past.ClusterAt;
import cutline.past.Reading;
import cutline.past.ShardAt;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.ErasedLeftOut;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.preflight.TargetFit;
import cutline.restore.protocol.SharedCatalogSummary;
import cutline.restore.schema.TtlRules;
import cutline.run.RunReader;
import cutline.standby.protocol.Pairing;
import cutline.standby.protocol.Promotion;
import cutline.standby.protocol.StandbyState;
import cutline.store.ObjectStore;
import cutline.store.RememberingStore;
import java.util.ArrayList;
import java.util.List;

/** What the standby must hold at one time of the source. Every holder works out the same one. */
public record PromotionPlan(DesiredState desired, List<Pairing> pairs) {
    /** {@code known}, with a shard of the standby for each that the source had at that time. */
    public static List<Pairing> pair(Hosts hosts, ClusterAt past, List<Pairing> known) {
        if (past.isSharded() != hosts.isSharded()) {
            throw new Refused("the source is a " + (past.isSharded() ? "sharded cluster" : "plain replica set")
                    + ", and its standby must be one too");
        }
        List<String> names = Lists.transform(past.shards(), ShardAt::name);
        List<String> targets = hosts.isSharded()
                ? hosts.shards().stream()
                        .filter(shard -> !shard.draining())
                        .map(Shard::name)
                        .toList()
                : List.of(Fields.text(hosts.leading().run(Server.ADMIN, Server.command("hello")), "setName"));
        return Pairing.extend(
                known,
                past.groups().stream()
                        .filter(group -> names.contains(group.shard()))
                        .toList(),
                targets);
    }

    /** Refuses what the standby cannot become, as a restore would. It changes nothing. */
    public static PromotionPlan check(Hosts hosts, ClusterAt past, List<Pairing> known) {
        PromotionPlan plan = of(hosts, past.withCatalogsRead(), pair(hosts, past, known));
        Request restore = Request.toLoad(past.time(), null, new Scope(List.of(), null, plan.excluded()), List.of());
        DesiredState restored = requireFit(hosts, new TargetFit(hosts, restore, past));
        restored.collections().forEach(PromotionPlan::requireSameForm);
        if (hosts.isSharded()) {
            RoutingTable.requireRoutable(hosts, plan.desired);
        }
        return plan;
    }

    private static DesiredState requireFit(Hosts hosts, TargetFit fit) {
        try {
            // A plain set lists the databases of the copies, which make way. A router lists only those of clients.
            return hosts.isSharded() ? fit.check(null) : fit.checkAllButLetterCase(null);
        } catch (Refused refused) {
            String why = String.valueOf(refused.getMessage());
            throw refused.isOn(Refused.Ground.PART_TO_LEAVE_OUT)
                    ? new Refused(
                            refused.kind(),
                            why + ". Only 'cutline restore --from' can, after 'cutline standby abandon'."
                                    + " To promote, choose a time without it, or run 'cutline init --exclude' for it on the source")
                    : refused;
        }
    }

    /** A copy is made as its source is, and only a restore can change a time series' form. */
    private static void requireSameForm(Planned collection) {
        if (!collection.name().collection().equals(collection.source().name())) {
            throw new Refused(
                    "only one of the source and the standby keeps the time series "
                            + collection.name().visible()
                            + " with a system.buckets collection; give both the same version and flags, or use 'cutline restore --from'");
        }
    }

    /** For a promotion that the leader has checked. */
    public static PromotionPlan shared(Hosts hosts, Archive source, StandbyState state) {
        Promotion promotion = state.promotion();
        CatalogSummary summary = summaries(hosts.control(), promotion).past().orElse(null);
        ObjectStore store = new RememberingStore(source.store());
        return of(
                hosts,
                Reading.at(Reading.underWay(new Archive(store)), promotion.time(), summary, new RunReader(store)),
                state.source().pairs());
    }

    /** What such a promotion names. The store may have gone, so it is read only if the summary was too large to save. */
    public static CatalogSummary catalog(Hosts hosts, Archive source, StandbyState state) {
        return summaries(hosts.control(), state.promotion())
                .past()
                .orElseGet(() ->
                        CatalogSummary.of(shared(hosts, source, state).desired.past()));
    }

    private static PromotionPlan of(Hosts hosts, ClusterAt past, List<Pairing> pairs) {
        List<Placement.Move> moves = pairs.stream()
                .filter(Pairing::counts)
                .map(pair -> new Placement.Move(pair.source().shard(), pair.target()))
                .toList();
        Placement placement = new Placement(Lists.transform(moves, Placement.Move::target), moves);
        return new PromotionPlan(DesiredState.of(past, Scope.EVERYTHING, placement, hosts.isSharded()), pairs);
    }

    /** Spares each shard from reading every other's catalog. */
    public void share(Control control, Promotion promotion) {
        summaries(control, promotion).savePast(desired.past());
    }

    public static void forget(Control control, Promotion promotion) {
        summaries(control, promotion).discard();
    }

    private static SharedCatalogSummary summaries(Control control, Promotion promotion) {
        return new SharedCatalogSummary(control, promotion.id());
    }

    /** The collections that the source had and its store lacks. */
    public List<String> excluded() {
        return desired.past().excluded().stream()
                .map(collection -> collection.db() + "." + collection.visibleName())
                .toList();
    }

    /** How the result differs from the source at that time, or soon will. */
    public List<String> remarks(Hosts hosts, boolean users) {
        List<String> remarks = new ArrayList<>(ErasedLeftOut.remarks(desired));
        if (!excluded().isEmpty()) {
            remarks.add("Left out, as the source excluded it from its backups: " + Units.some(excluded()) + ".");
        }
        List<String> unvalidated = desired.collections().stream()
                .filter(planned -> ValidatorSyntax.isBrokenIn(
                        planned.source().options(), hosts.leadingPrimary().server()))
                .map(planned -> planned.name().toString())
                .toList();
        if (!unvalidated.isEmpty()) {
            remarks.add(
                    "Left out, as the server no longer accepts it: the validator of " + Units.some(unvalidated) + ".");
        }
        if (!users
                && !desired.past()
                        .users(desired.past().groups().getFirst().shard())
                        .isEmpty()) {
            remarks.add("Users and roles are the standby's own, as --users was not given.");
        }
        if (desired.collections().stream()
                .anyMatch(planned -> !TtlRules.rulesOf(planned.source()).isEmpty())) {
            remarks.add("TTL expiry has begun: documents that are past their time go within a minute.");
        }
        return remarks;
    }
}
