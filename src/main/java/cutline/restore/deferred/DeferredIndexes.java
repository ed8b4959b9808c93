package cutline.restore.deferred;

import com.google.common.collect.Lists;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.RowCopies;
import cutline.control.Rows;
import cutline.fold.CatalogEntry;
import cutline.past.Name;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** The cluster's {@link Deferral}s. A backup from within one lacks its indexes, so one that has ended is remembered too. */
public final class DeferredIndexes {
    private final Rows<Deferral> all;
    private final Rows<Deferral> open;
    private final Rows<Deferral> ended;

    public DeferredIndexes(Control control) {
        all = new Rows<>(control.table(), RowCopies.DEFERRALS, Deferral.class);
        open = new Rows<>(control.table(), RowCopies.OPEN_DEFERRALS, Deferral.class);
        ended = new Rows<>(control.table(), RowCopies.ENDED_DEFERRALS, Deferral.class);
    }

    public List<Deferral> open() {
        return openRows().stream().map(Row::value).toList();
    }

    /**
     * Records what a restore has deferred, and defers again what was still to be built at the time restored. It can be repeated.
     *
     * @param live has the restored collections under their final names
     * @param since a time before any of them had its name
     */
    public void carryOver(
            String operation, DesiredState desired, ObjectStore source, Map<Name, UUID> live, ClusterTime since) {
        carryOver(operation, desired, LackingIndexes.deferralsIn(source), live, since);
    }

    /** The same, with what has been read of the store beforehand. */
    public void carryOver(
            String operation, DesiredState desired, List<Deferral> stored, Map<Name, UUID> live, ClusterTime since) {
        LackingIndexes then = new LackingIndexes(desired.past(), stored, Lists.transform(all.list(), Row::value));
        endEarlier(
                operation,
                desired.collections().stream()
                        .flatMap(each -> Stream.ofNullable(live.get(each.name())))
                        .collect(Collectors.toSet()),
                since);
        for (Planned collection : desired.collections()) {
            List<BsonDocument> lacking = then.after(collection);
            UUID uuid = live.get(collection.name());
            if (uuid != null && !lacking.isEmpty()) {
                begin(new Deferral(operation, uuid, collection.name(), lacking, since));
            }
        }
    }

    /** A collection that was rewound in place has the same UUID as before, and this restore now speaks for it. */
    private void endEarlier(String operation, Set<UUID> restored, ClusterTime since) {
        open().stream()
                .filter(earlier -> restored.contains(earlier.collection())
                        && earlier.since().isBefore(since)
                        && !earlier.operation().equals(operation))
                .forEach(earlier -> end(earlier, since));
    }

    /** The agents then begin no more builds. Returns what was given up. */
    public List<Deferral> giveUp() {
        return open().stream()
                .flatMap(deferral -> open.update(deferral.id(), Deferral::giveUp).stream())
                .toList();
    }

    public List<Row<Deferral>> openRows() {
        return open.list();
    }

    /** A leader that has been replaced may open one again. */
    public boolean hasEnded(Deferral deferral) {
        return ended.get(deferral.id()).isPresent();
    }

    public void begin(Deferral deferral) {
        open.insert(deferral.id(), deferral);
    }

    /** Empty if another agent came first. */
    public Optional<Deferral> claimTry(Row<Deferral> row) {
        return open.replace(row, row.value().triedAgain()).map(Row::value);
    }

    public void noteFailure(Deferral deferral, int code) {
        open.update(deferral.id(), now -> now.failed(code));
    }

    public void noteName(Deferral deferral, Name name) {
        open.update(deferral.id(), now -> now.named(name));
    }

    /** Ends each of these indexes at its time. The others go on as a new deferral, as the store's copy of one cannot change. */
    public void endSome(Deferral deferral, Map<String, ClusterTime> ends) {
        List<ClusterTime> times = ends.values().stream().distinct().sorted().toList();
        for (int i = 0; i < times.size(); i++) {
            ClusterTime since = times.get(i);
            List<BsonDocument> others = deferral.indexes().stream()
                    .filter(spec -> ends.getOrDefault(CatalogEntry.indexName(spec), ClusterTime.MAX)
                            .isAfter(since))
                    .toList();
            Deferral rest = new Deferral(
                    deferral.operation() + "-" + others.size(), deferral.collection(), deferral.name(), others, since);
            if (i + 1 < times.size()) {
                end(rest, times.get(i + 1));
            } else if (!others.isEmpty()) {
                begin(rest);
            }
        }
        end(deferral, times.getFirst());
    }

    public void end(Deferral deferral, ClusterTime at) {
        ended.insert(deferral.id(), deferral.ended(at));
        open.deleteIf(deferral.id(), _ -> true);
    }
}
