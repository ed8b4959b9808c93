package cutline.restore.ttl;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.OplogSince;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/**
 * A resharding, a {@code movePrimary} and a rename into another database copy a collection under a new UUID. The recent oplogs
 * tell that copy from a collection that has only taken the name, whose documents must not start to expire.
 */
public final class Successors {
    private static final Duration LOOK_BACK = Duration.ofMinutes(15);
    private static final String RENAME = "renameCollection";

    private record Command(Endpoint group, ClusterTime time, UUID collection, String db, BsonDocument body) {
        /** {@code $out} gives its output the indexes of what it replaces, as they are then. */
        boolean isOutputOver(UUID replaced) {
            return renames(source -> source.contains(".tmp.agg_out."))
                    && new BsonBinary(replaced).equals(body.get("dropTarget"));
        }

        boolean renames(Predicate<String> source) {
            return body.isString(RENAME) && source.test(Fields.text(body, RENAME));
        }
    }

    /** Every create, drop and rename, oldest first. */
    private final List<Command> commands;

    public Successors(Hosts hosts, ClusterTime now) {
        ClusterTime from = ClusterTime.of(now.seconds() - LOOK_BACK.toSeconds(), 0);
        this.commands =
                Parallel.map(
                                Hosts.GROUPS_AT_ONCE,
                                hosts.dataGroups(),
                                group -> commandsIn(new OplogSince(hosts, group, from)))
                        .stream()
                        .flatMap(List::stream)
                        .sorted(Comparator.comparing(Command::time))
                        .toList();
    }

    /** The last copy of {@code gone}, among the {@code live} collections. */
    public Optional<UUID> of(UUID gone, Map<Name, UUID> live) {
        return copyOf(gone, live).flatMap(copy -> live.containsValue(copy) ? Optional.of(copy) : of(copy, live));
    }

    private Optional<UUID> copyOf(UUID gone, Map<Name, UUID> live) {
        return last(command ->
                        command.renames(source -> source.endsWith(".resharding." + gone)) || command.isOutputOver(gone))
                .map(Command::collection)
                .or(() -> last(command -> command.collection().equals(gone)
                                && command.body().isString("drop"))
                        .flatMap(drop -> renamedAcross(drop).or(() -> movedWithPrimary(drop, live))))
                .filter(copy -> !copy.equals(gone));
    }

    /** The server gives its temporary copy the new name, and at once drops the original. */
    private Optional<UUID> renamedAcross(Command drop) {
        return last(command ->
                        command.group().equals(drop.group()) && drop.time().isAfter(command.time()))
                .filter(command -> command.renames(source -> source.matches(".*\\.tmp.{5}\\." + RENAME))
                        && !command.db().equals(drop.db())
                        && drop.time().seconds() - command.time().seconds() <= 1)
                .map(Command::collection);
    }

    /** Only then is another collection created under the name before the original is dropped. */
    private Optional<UUID> movedWithPrimary(Command drop, Map<Name, UUID> live) {
        return Optional.ofNullable(live.get(new Name(drop.db(), Fields.text(drop.body(), "drop"))))
                .filter(namesake -> last(command -> command.collection().equals(namesake)
                                && (command.renames(_ -> true) || !drop.time().isAfter(command.time())))
                        .isEmpty());
    }

    private Optional<Command> last(Predicate<Command> wanted) {
        return commands.reversed().stream().filter(wanted).findFirst();
    }

    private static List<Command> commandsIn(OplogSince oplog) {
        List<BsonDocument> kinds = Stream.of("create", "drop", RENAME)
                .map(verb -> Fields.of("o." + verb, Fields.of("$exists", true)))
                .toList();
        BsonDocument filter = Fields.of("op", "c", "ui", Fields.of("$exists", true), "$or", kinds);
        return oplog.stillOnPrimary(filter).stream()
                .map(entry -> new Command(
                        oplog.primary(),
                        OplogSince.timeOf(entry),
                        entry.getBinary("ui").asUuid(),
                        Name.parse(Fields.text(entry, "ns")).db(),
                        entry.getDocument("o")))
                .toList();
    }
}
