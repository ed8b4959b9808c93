package cutline.restore.preflight;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.control.LiveAgents;
import cutline.past.Name;
import cutline.past.Sighting;
import cutline.restore.audit.LoggedNames;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.schema.LiveCatalog;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Refuses a restore that would replace a collection which {@code --except} names, because it has another name by now. Under
 * that it would be dropped, and under its old one not restored. The same goes for an excluded collection that was renamed too
 * late for {@link SparedNames}. Each look reads only what came after the one before.
 */
public final class RenamedExceptions {
    private final Hosts hosts;
    private final Request request;
    private final DesiredState desired;
    private final StoredNames stored;
    private final Supplier<FormerNames> history;
    private ClusterTime lookedThrough;
    private boolean tracedAll;

    public RenamedExceptions(Hosts hosts, Request request, DesiredState desired, ObjectStore source) {
        this.hosts = hosts;
        this.request = request;
        this.desired = desired;
        this.stored = new StoredNames(desired.past(), hosts.control(), source);
        this.history =
                Suppliers.memoize(() -> stored.atRestoredTime(request.scope().leftOut()));
        this.lookedThrough = request.time();
    }

    /** For the leader. */
    public void requireNone() {
        if (request.from() != null
                && request.scope().as() == null
                && !tracedAll
                && (applies() || !desired.past().excluded().isEmpty())) {
            requireNoneUntraced();
            tracedAll = true; // The oplogs show what happens from now on.
        }
        if (applies() || followsExcluded()) {
            ClusterTime now = hosts.now();
            look(logged -> LoggedNames.sightingsSince(hosts, logged));
            lookedThrough = now;
        }
    }

    /** For a command, whose login may read no oplog. It leaves the last few seconds to the leader. */
    public void requireNoneStored() {
        if (applies()) {
            look(_ -> List.of());
        }
    }

    /** With {@code --from}, no log need show all that the target has done since. The costly traces are read only if they matter. */
    private void requireNoneUntraced() {
        Scope scope = request.scope();
        FormerNames names = stored.atRestoredTime(scope.leftOut());
        Map<Name, UUID> live = LiveCatalog.read(hosts, _ -> true).collections();
        Map<Name, UUID> dropped = SparedNames.dropped(
                desired.past(),
                scope,
                Maps.filterKeys(
                        live,
                        name -> name.ordinary()
                                && scope.covers(name)
                                && !scope.named().contains(name.visible().toString())));
        boolean isOwnHistory = isOwnHistory(live);
        if (!isOwnHistory) {
            names.forgetThoseNeverLoaded();
        }
        if (!names.untraced(dropped, live.values()).isEmpty()) {
            if (isOwnHistory) {
                ClusterTime _ = stored.readLog(request.time(), names);
            }
            LoggedNames.sightingsSince(hosts, request.time()).forEach(names::add);
            names.requireNoneLeftOut(dropped);
            names.requireNoneUntraced(dropped, live.values());
        }
    }

    /** Whether the backup is of the target, or of the cluster that it was cloned from. */
    private boolean isOwnHistory(Map<Name, UUID> live) {
        Set<UUID> uuids = Set.copyOf(live.values());
        Set<String> groups = LiveAgents.of(hosts.control()).all().stream()
                .map(agent -> agent.group().id())
                .collect(Collectors.toSet());
        return desired.past().groups().stream().anyMatch(group -> groups.contains(group.id()))
                || desired.past().soundCollections().stream().anyMatch(then -> uuids.contains(then.uuid()));
    }

    private boolean applies() {
        return !request.scope().leftOut().isEmpty() && request.scope().as() == null;
    }

    private boolean followsExcluded() {
        return request.from() == null
                && request.scope().as() == null
                && !desired.past().excluded().isEmpty();
    }

    private void look(Function<ClusterTime, List<Sighting>> inOplogsAfter) {
        FormerNames names = history.get();
        Map<Name, UUID> live = LiveCatalog.read(hosts, _ -> true).collections();
        Map<Name, UUID> arrived = new TreeMap<>(
                Maps.filterKeys(live, name -> name.ordinary() && request.scope().covers(name)));
        arrived.entrySet().removeIf(each -> names.hasSeen(each.getValue(), each.getKey()));
        if (!arrived.isEmpty()) {
            inOplogsAfter
                    .apply(request.from() == null ? stored.readLog(lookedThrough, names) : lookedThrough)
                    .forEach(names::add);
            names.requireNoneLeftOut(arrived);
            if (followsExcluded()) {
                requireNoneExcluded(
                        names.continuingExcluded(SparedNames.dropped(desired.past(), request.scope(), arrived)));
            }
        }
        live.forEach((name, collection) -> names.see(collection, name));
    }

    private static void requireNoneExcluded(Map<Name, Name> formerNames) {
        formerNames.forEach((name, former) -> {
            throw new Refused(former.visible() + ", which was excluded from the backups, has just been renamed to "
                    + name.visible() + " and would be dropped; run the restore again with --except " + name.visible());
        });
    }
}
