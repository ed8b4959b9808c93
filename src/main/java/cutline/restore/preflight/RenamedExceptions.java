package cutline.restore.preflight;

import java.util.List;
import cutline.restore.schema.LiveCatalog;
import java.util.Map;
import cutline.base.Parallel;
import cutline.past.Reading;
import com.google.common.base.Suppliers;
import java.util.UUID;
import cutline.diff.GroupLog;
import cutline.control.Origins;
import cutline.restore.plan.Request;
import cutline.control.PastRenames;
import cutline.diff.ClusterLog;
import cutline.restore.audit.LoggedNames;
import java.util.function.Supplier;
import cutline.past.Name;
import cutline.run.RunReader;
import cutline.store.ObjectStore;
import cutline.restore.plan.DesiredState;
import cutline.archive.Span;
import cutline.restore.plan.Scope;
import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.restore.fence.Hosts;
/**
 * Refuses a restore that would replace a collection which {@code --except} names, because it has another name by now. Under
 * that it would be dropped, and under its old one not restored. Each look reads only what came after the one before.
 */
public final class RenamedExceptions {
    private final Hosts hosts;
    private final Request request;
    private final DesiredState desired;
    private final ObjectStore source;
    private final Supplier<FormerNames> history = Suppliers.memoize(this::atRestoredTime);
    private ClusterTime lookedThrough;

    public RenamedExceptions(Hosts hosts, Request request, DesiredState desired, ObjectStore source) {
        this.hosts = hosts;
        this.request = request;
        this.desired = desired;
        this.source = source;
        this.lookedThrough = request.time();
    }

    public void requireNone() {
        Scope scope = request.scope();
        if (scope.leftOut().isEmpty() || scope.as() != null) {
            return;
        }
        FormerNames names = history.get();
        ClusterTime now = hosts.now();
        Map<Name, UUID> live = LiveCatalog.read(hosts, _ -> true).collections();
        Map<Name, UUID> arrived = Map.copyOf(Maps.filterEntries(
                live, each -> each.getKey().ordinary() && scope.covers(each.getKey()) && !names.hasSeen(each.getValue(), each.getKey())));
        if (!arrived.isEmpty()) {
            ClusterTime stored = request.from() == null ? readStoredLog(names) : lookedThrough;
            LoggedNames.sightingsSince(hosts, stored).forEach(names::add);
            names.requireNoneLeftOut(arrived);
        }
        live.forEach((name, collection) -> names.see(collection, name));
        lookedThrough = now;
    }

    private FormerNames atRestoredTime() {
        FormerNames names = new FormerNames(request.scope().leftOut(), request.time());
        desired.past().soundCollections().forEach(then -> names.see(then.uuid(), new Name(then.db(), then.name())));
        names.addLoads(new Origins(hosts.control()).all());
        names.addRecorded(new PastRenames(hosts.control()).all());
        return names;
    }

    /** It outlasts the oplogs, and is far quicker to search. Returns the time up to which it has no gap. */
    private ClusterTime readStoredLog(FormerNames names) {
        return Reading.of(source, view -> {
            List<Span> parts = ClusterLog.storedParts(view, new Span(lookedThrough, ClusterTime.MAX.previous()));
            RunReader reader = new RunReader(source);
            for (Span part : parts) {
                Parallel.flatMap(Hosts.GROUPS_AT_ONCE, ClusterLog.of(view, reader, part).groups(), GroupLog::catalogChanges)
                        .forEach(names::add);
            }
            return parts.stream().filter(part -> part.contains(lookedThrough)).map(Span::to).findAny().orElse(lookedThrough);
        });
    }
}
