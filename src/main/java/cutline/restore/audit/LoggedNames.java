package cutline.restore.audit;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.OplogSince;
import cutline.past.Descent;
import cutline.past.Name;
import cutline.past.Sighting;
import cutline.past.Sighting.Event;
import cutline.restore.fence.Hosts;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/** Turns the creations, drops and renames in the live oplogs into what {@link Descent} reads. */
public final class LoggedNames {
    private static final String CREATE = "create";
    private static final String DROP = "drop";
    private static final String RENAME = "renameCollection";

    private LoggedNames() {}

    /** From what each primary still has after {@code time}. A copy that was made before that is not found. */
    public static Descent since(Hosts hosts, ClusterTime time) {
        return Descent.after(time, sightingsSince(hosts, time));
    }

    public static List<Sighting> sightingsSince(Hosts hosts, ClusterTime time) {
        BsonDocument present = Fields.of("$exists", true);
        List<BsonDocument> verbs = Stream.of(CREATE, DROP, RENAME)
                .map(verb -> Fields.of("o." + verb, present))
                .toList();
        BsonDocument filter = Fields.of("op", "c", "ui", present, "$or", verbs);
        return sightingsIn(Parallel.map(
                Hosts.GROUPS_AT_ONCE,
                hosts.dataGroups(),
                group -> new OplogSince(hosts, group, time).stillOnPrimary(filter)));
    }

    /** @param oplogs the entries of each group, all later than {@code start} */
    public static Descent in(List<List<BsonDocument>> oplogs, ClusterTime start) {
        return Descent.after(start, sightingsIn(oplogs));
    }

    private static List<Sighting> sightingsIn(List<List<BsonDocument>> oplogs) {
        List<Sighting> all = new ArrayList<>();
        for (int group = 0; group < oplogs.size(); group++) {
            String name = String.valueOf(group);
            oplogs.get(group).stream().flatMap(LoggedNames::sightingsIn).forEach(seen -> all.add(seen.on(name)));
        }
        return all;
    }

    private static Stream<Sighting> sightingsIn(BsonDocument entry) {
        ClusterTime time = OplogSince.timeOf(entry);
        UUID collection = entry.getBinary("ui").asUuid();
        BsonDocument command = entry.getDocument("o");
        if (!command.isString(RENAME)) {
            boolean drops = command.containsKey(DROP);
            Name name =
                    new Name(Name.parse(Fields.text(entry, "ns")).db(), Fields.text(command, drops ? DROP : CREATE));
            return Stream.of(Sighting.of(time, collection, name, drops ? Event.DROPPED : Event.CREATED));
        }
        Name to = Name.parse(Fields.text(command, "to"));
        Sighting before =
                Sighting.of(time.previous(), collection, Name.parse(Fields.text(command, RENAME)), Event.SEEN);
        Sighting after = Sighting.of(time, collection, to, Event.SEEN);
        return command.get("dropTarget") instanceof BsonBinary target
                ? Stream.of(before, Sighting.of(time, target.asUuid(), to, Event.REPLACED), after)
                : Stream.of(before, after);
    }
}
