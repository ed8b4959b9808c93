package cutline.restore.preflight;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Parallel;
import cutline.control.Origins;
import cutline.control.PastRenames;
import cutline.diff.ClusterLog;
import cutline.diff.GroupLog;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.past.Sighting;
import cutline.restore.audit.LoggedNames;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Request;
import cutline.restore.schema.LiveCatalog;
import cutline.run.RunReader;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;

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

    /** For the leader. */
    public void requireNone() {
        if (applies()) {
            ClusterTime now = hosts.now();
            look(stored -> LoggedNames.sightingsSince(hosts, stored));
            lookedThrough = now;
        }
    }

    /** For a command, whose login may read no oplog. It leaves the last few seconds to the leader. */
    public void requireNoneStored() {
        if (applies()) {
            look(_ -> List.of());
        }
    }

    private boolean applies() {
        return !request.scope().leftOut().isEmpty() && request.scope().as() == null;
    }

    private void look(Function<ClusterTime, List<Sighting>> inOplogsAfter) {
        FormerNames names = history.get();
        Map<Name, UUID> live = LiveCatalog.read(hosts, _ -> true).collections();
        Map<Name, UUID> arrived = new TreeMap<>(
                Maps.filterKeys(live, name -> name.ordinary() && request.scope().covers(name)));
        arrived.entrySet().removeIf(each -> names.hasSeen(each.getValue(), each.getKey()));
        if (!arrived.isEmpty()) {
            inOplogsAfter
                    .apply(request.from() == null ? readStoredLog(names) : lookedThrough)
                    .forEach(names::add);
            names.requireNoneLeftOut(arrived);
        }
        live.forEach((name, collection) -> names.see(collection, name));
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
        try {
            return Reading.of(source, view -> readLog(view, names));
        } catch (Damaged | MissingObject later) {
            return lookedThrough; // The restore itself needs none of it, and the oplogs may still have it.
        }
    }

    private ClusterTime readLog(ArchiveView view, FormerNames names) {
        List<Span> parts = ClusterLog.storedParts(view, new Span(lookedThrough, ClusterTime.MAX.previous()));
        RunReader reader = new RunReader(source);
        for (Span part : parts) {
            Parallel.flatMap(
                            Hosts.GROUPS_AT_ONCE,
                            ClusterLog.of(view, reader, part).groups(),
                            GroupLog::catalogChanges)
                    .forEach(names::add);
        }
        return parts.stream()
                .filter(part -> part.contains(lookedThrough))
                .map(Span::to)
                .findAny()
                .orElse(lookedThrough);
    }
}
