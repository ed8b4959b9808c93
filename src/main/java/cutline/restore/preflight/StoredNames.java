package cutline.restore.preflight;

import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Parallel;
import cutline.control.Control;
import cutline.control.Origins;
import cutline.control.PastRenames;
import cutline.diff.ClusterLog;
import cutline.diff.GroupLog;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.NamePatterns;
import cutline.run.RunReader;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.util.List;

/** Fills {@link FormerNames} from the store and the control tables, which a login that may read no oplog can read. */
record StoredNames(ClusterAt past, Control control, ObjectStore source) {
    FormerNames atRestoredTime(NamePatterns leftOut) {
        FormerNames names = new FormerNames(leftOut, past.time());
        past.soundCollections().forEach(then -> names.see(then.uuid(), new Name(then.db(), then.name())));
        past.excluded().forEach(then -> names.seeExcluded(then.uuid(), new Name(then.db(), then.name())));
        names.addLoads(new Origins(control).all());
        names.addRecorded(new PastRenames(control).all());
        return names;
    }

    /** It outlasts the oplogs, and is far quicker to search. Returns the time up to which it has no gap. */
    ClusterTime readLog(ClusterTime after, FormerNames names) {
        try {
            return Reading.of(source, view -> readLog(view, after, names));
        } catch (Damaged | MissingObject later) {
            return after; // The restore itself needs none of it, and the oplogs may still have it.
        }
    }

    private ClusterTime readLog(ArchiveView view, ClusterTime after, FormerNames names) {
        List<Span> parts = ClusterLog.storedParts(view, new Span(after, ClusterTime.MAX.previous()));
        RunReader reader = new RunReader(source);
        for (Span part : parts) {
            Parallel.flatMap(
                            Hosts.GROUPS_AT_ONCE,
                            ClusterLog.of(view, reader, part).groups(),
                            GroupLog::catalogChanges)
                    .forEach(names::add);
        }
        return parts.stream()
                .filter(part -> part.contains(after))
                .map(Span::to)
                .findAny()
                .orElse(after);
    }
}
