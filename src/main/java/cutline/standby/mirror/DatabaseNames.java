package cutline.standby.mirror;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * Frees a database's name from its <i>rivals</i>, which differ from it only in letter case. A member that has had one keeps it
 * open, empty and unlisted, until a {@code dropDatabase} or a restart, and aborts at a logged {@code create} beside it.
 * Only the primary can be asked, so every name that was used is also kept, beside the {@link MirrorPosition}.
 */
final class DatabaseNames {
    private static final String USED = "used";
    private static final Pattern RIVAL = Pattern.compile("already have: \\[(\\S+)]");

    /** The server opens the database before it reads the validator, so this opens it and never creates anything. */
    private static final BsonDocument PROBE = BsonDocument.parse("{create: 'cutline.probe', validator: {$never: 1}}");

    private final Endpoint primary;
    private final MirrorTable table;
    final DatabaseDrops drops;

    DatabaseNames(MirrorContext context, MirrorTable table) {
        this.primary = context.primary();
        this.table = table;
        this.drops = new DatabaseDrops(context, table);
    }

    /**
     * Afterwards collections can be created in each of {@code wanted}.
     *
     * @param held the databases that have a collection on the shard
     * @param empty drops the copies in a rival
     */
    void free(Set<String> wanted, Set<String> held, Consumer<String> empty) {
        Set<String> fresh = Set.copyOf(Sets.difference(wanted, held));
        if (fresh.isEmpty()) {
            return;
        }
        drops.requireEnded(fresh);
        Set<String> used = new HashSet<>(held);
        table.having(USED).forEach(row -> used.add(Fields.text(row, USED)));
        Consumer<String> remove = rival -> {
            if (wanted.contains(rival)) {
                throw new Refused("the source has the database " + rival + " in two letter cases at once");
            }
            empty.accept(rival);
            drop(rival);
        };
        Set<String> folded = fresh.stream().map(Ascii::toLowerCase).collect(Collectors.toSet());
        used.stream()
                .filter(db -> folded.contains(Ascii.toLowerCase(db)) && !fresh.contains(db))
                .forEach(remove);
        for (String db : fresh) {
            open(db).ifPresent(remove);
        }
        table.putAll(Sets.difference(fresh, used).stream()
                .collect(Collectors.toMap(DatabaseNames::idOf, db -> Fields.of(USED, db))));
    }

    private void drop(String db) {
        List<String> others = primary.all(db, Fields.of("listCollections", 1, "nameOnly", true)).stream()
                .map(collection -> db + "." + Fields.text(collection, "name"))
                .filter(name -> !name.startsWith(db + ".system."))
                .toList();
        MirrorCopy.requireNoOthers(others);
        // A primary that has restarted would otherwise find nothing to drop, and tell the other members nothing.
        Optional<String> _ = open(db);
        drops.drop(db);
        table.remove(idOf(db));
    }

    /** Has the primary open {@code db}, or returns the rival that keeps it from that. */
    private Optional<String> open(String db) {
        try {
            Rejected.unless(() -> primary.run(db, primary.bypassing(PROBE)), ErrorCodes.BAD_VALUE);
            return Optional.empty();
        } catch (Rejected rejected) {
            Matcher rival = RIVAL.matcher(String.valueOf(rejected.getMessage()));
            if (rejected.code() == ErrorCodes.DATABASE_DIFFER_CASE
                    && rival.find()
                    && Ascii.equalsIgnoreCase(rival.group(1), db)) {
                return Optional.of(rival.group(1));
            }
            throw rejected;
        }
    }

    private static String idOf(String db) {
        return "database " + db;
    }
}
