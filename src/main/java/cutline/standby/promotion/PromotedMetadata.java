package cutline.standby.promotion;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.control.EarlierStores;
import cutline.control.Origin;
import cutline.control.Origins;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.past.ViewAt;
import cutline.restore.deferred.DeferredIndexes;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.schema.Accounts;
import cutline.restore.schema.Creation;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.Scripts;
import cutline.restore.schema.Views;
import cutline.restore.schema.Zones;
import cutline.restore.ttl.TtlPauses;
import cutline.standby.protocol.StandbyState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/** What a promotion brings beside collections and their ranges, by the steps of a restore. Each can be repeated. */
public record PromotedMetadata(Hosts hosts, DesiredState desired, StandbyState state) {
    public void restore(Archive source) {
        Map<Name, ViewAt> views = new TreeMap<>(desired.views());
        desired.timeSeriesViews().forEach((name, series) -> {
            BsonDocument definition = Fields.of("_id", name);
            definition.putAll(Creation.viewOfSeries(name, series.source().options()));
            views.put(name, new ViewAt(name.db(), name.collection(), definition));
        });
        DesiredState withViews = new DesiredState(
                desired.past(),
                desired.scope(),
                desired.placement(),
                desired.collections(),
                views,
                desired.scripts(),
                desired.primaryShards());
        new Views(hosts, withViews, state.operation()).define();
        desired.scripts().forEach((name, scripts) -> new Scripts(hosts, desired, name).restore(scripts));
        restoreZones();
        noteOrigins();
        continueExpiryPauses(source);
        Map<Name, UUID> live = desired.collections().stream()
                .collect(Collectors.toMap(
                        Planned::name, planned -> planned.source().uuid()));
        new DeferredIndexes(hosts.control())
                .carryOver(state.operation(), desired, source.store(), live, ClusterTime.MIN);
        if (state.promotion().users()) {
            new Accounts(hosts).restore(desired.past());
        }
        new Views(hosts, desired, state.operation())
                .firstWrong(LiveCatalog.read(hosts, _ -> true))
                .ifPresent(view -> {
                    throw new Failure("another client has changed the view " + view);
                });
    }

    /** So that a later {@code forget} reaches into the source's stores. */
    private void noteOrigins() {
        List<Origin> origins = desired.collections().stream()
                .map(planned -> new Origin(
                        planned.name().toString(),
                        planned.source().uuid(),
                        planned.source().uuid(),
                        false))
                .toList();
        new EarlierStores(hosts.control())
                .readOf(desired.past().groups().getFirst())
                .forEach(store -> new Origins(hosts.control()).add(store, origins));
    }

    private void restoreZones() {
        Zones zones = new Zones(hosts);
        Multimap<String, String> joins = ArrayListMultimap.create();
        desired.past()
                .shards()
                .forEach(shard -> shard.zones().stream()
                        .filter(zone -> !Namespaces.isStaging(zone))
                        .forEach(zone -> joins.put(desired.placement().targetOf(shard.name()), zone)));
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                desired.collections(),
                planned -> Optional.ofNullable(planned.source().sharding())
                        .ifPresent(sharding -> zones.set(planned.name(), sharding.zones())));
        // A cluster that fails back still has its old zones, by which the balancer would move ranges to the wrong
        // shards.
        zones.replaceShards(joins);
    }

    /** Expiry that a restore had paused on the source stays so, until {@code resume-ttl}. */
    private void continueExpiryPauses(Archive source) {
        Map<UUID, Planned> promoted = Maps.uniqueIndex(
                desired.collections(), planned -> planned.source().uuid());
        for (TtlPauses.Pause pause :
                TtlPauses.storedAt(source.store(), state.promotion().time())) {
            Planned planned = promoted.get(pause.collection());
            if (planned != null) {
                new TtlPauses(hosts.control())
                        .begin(new TtlPauses.Pause(
                                pause.collection(),
                                pause.rules(),
                                planned.name(),
                                state.operation(),
                                state.namedAt(),
                                TtlPauses.Until.ASKED));
            }
        }
    }
}
