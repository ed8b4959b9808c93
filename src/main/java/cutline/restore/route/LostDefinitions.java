package cutline.restore.route;

import com.google.common.collect.Sets;
import cutline.base.ClusterTime;
import cutline.past.Name;
import cutline.restore.audit.AccountChanges;
import cutline.restore.audit.Copies;
import cutline.restore.audit.DefinitionChange;
import cutline.restore.audit.PlacementChanges;
import cutline.restore.audit.PrimaryMoves;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.bson.BsonValue;

/** After the switch, finds a client's change to a definition that the restore has discarded, and that its undo would lack. */
public record LostDefinitions(RestoreContext job) {
    private static final String DROP = "drop";
    private static final String REPLACED = "dropTarget";

    /**
     * @param exposed the collections that the restore has discarded or rewritten
     * @param isOwn whether the route sends such a command to a live collection. Every route drops them
     */
    public Optional<String> firstSince(ClusterTime time, Set<UUID> exposed, Predicate<DefinitionChange> isOwn) {
        PrimaryMoves moves = new PrimaryMoves(job.hosts());
        Copies copies = moves.copiesSince(time);
        List<DefinitionChange> changes = DefinitionChange.since(job.hosts(), time).stream()
                .filter(change -> change.collection()
                        .flatMap(copies::completeAt)
                        .map(change.time()::isAfter)
                        .orElse(true))
                .toList();
        Set<UUID> gone = copies.withOriginals(Sets.union(exposed, replaced(changes)));
        return changes.stream()
                .filter(change -> change.collection().filter(gone::contains).isPresent())
                .filter(change -> !change.name().inStaging() && !change.verb().equals(DROP))
                .filter(isOwn.negate())
                .filter(change -> !moves.createsSharded(change, time))
                .findFirst()
                .or(() -> firstOverwritten(changes, copies))
                .map(DefinitionChange::describe)
                .or(() -> new PlacementChanges(job.hosts(), job.request().scope()).firstUndone(time))
                .or(() -> job.request().users()
                        ? new AccountChanges(job.hosts()).firstOverwritten(time)
                        : Optional.empty());
    }

    /** An earlier leader may have replaced a collection that a client had just made, and that no plan names. */
    private static Set<UUID> replaced(List<DefinitionChange> changes) {
        return changes.stream()
                .filter(change -> change.name().inStaging() && change.body().isBinary(REPLACED))
                .map(change -> change.body().getBinary(REPLACED).asUuid())
                .collect(Collectors.toSet());
    }

    /** The restore writes each view or script at most once, and drops no table that it has put one in. */
    private Optional<DefinitionChange> firstOverwritten(List<DefinitionChange> changes, Copies copies) {
        List<DefinitionChange> drops =
                changes.stream().filter(change -> change.verb().equals(DROP)).toList();
        Set<UUID> droppedTables = copies.withOriginals(
                drops.stream().flatMap(drop -> drop.collection().stream()).collect(Collectors.toSet()));
        // The server removes a time series' view along with it.
        Set<Name> dropped = drops.stream().map(DefinitionChange::name).collect(Collectors.toSet());
        Map<Map.Entry<Optional<UUID>, BsonValue>, DefinitionChange> written = new HashMap<>();
        for (DefinitionChange change : changes) {
            boolean removes = change.verb().equals("d");
            if (!change.isWrite()
                    || !change.concerns(job.request().scope()::covers)
                    || (removes && dropped.contains(change.name().buckets()))) {
                continue;
            }
            if (!removes && change.collection().filter(droppedTables::contains).isPresent()) {
                return Optional.of(change);
            }
            DefinitionChange earlier =
                    written.put(Map.entry(change.collection().map(copies::firstOriginal), change.id()), change);
            if (earlier != null) {
                return Optional.of(earlier);
            }
        }
        return Optional.empty();
    }
}
