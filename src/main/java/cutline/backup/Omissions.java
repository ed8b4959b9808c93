package cutline.backup;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import cutline.mongo.ValidatorSyntax;
import cutline.oplog.LeftOut;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * What applications rely on and no restore puts back: search indexes, query settings, the cluster's defaults, broken validators, and
 * collections in the server's own databases. Each
 * backup names those in use, as the reason of its outcome, so that a plan can name them once the cluster is gone.
 */
public final class Omissions {
    private static final String OPENING = "Not in the backup: ";
    private static final String EXCLUDED = "the excluded ";
    private static final String BETWEEN = "; ";
    private static final String SEARCH_DATABASE = "__mdb_internal_search";
    private static final String SEARCH_TABLE = "indexCatalog";

    /** Those that operators set. The server keeps others for itself in the same table. */
    private static final Set<String> PARAMETERS =
            Set.of("changeStreamOptions", "defaultMaxTimeMS", "auditConfig", "fleCompactionOptions");

    private static final BsonDocument VALIDATED = BsonDocument.parse("""
            {aggregate: 1, cursor: {}, pipeline: [{$listCatalog: {}},
              {$match: {'md.options.validator': {$exists: true}, 'md.options.timeseries': {$exists: false}}}]}""");

    private static final BsonDocument NAMES = BsonDocument.parse("""
            {aggregate: 1, cursor: {}, pipeline: [{$listCatalog: {}},
              {$match: {'md.options.temp': {$ne: true}}}, {$project: {db: 1, name: 1}}]}""");

    /** The ledger holds a week of these. */
    private static final int MOST_CHARS_EACH = 200;

    private static final int MOST_NAMED = 20;

    private Omissions() {}

    /** One phrase for each that {@code primary}'s group has. The leading group holds the cluster's settings. */
    static List<String> on(Server primary, boolean leads) {
        List<String> found = new ArrayList<>();
        if (leads) {
            defaultConcerns(primary, found);
            parameters(primary, found);
        }
        searchIndexes(primary).ifPresent(found::add);
        brokenValidators(primary, found);
        leftOutCollections(primary, found);
        return found.stream()
                .map(phrase -> Ascii.truncate(phrase, MOST_CHARS_EACH, "..."))
                .toList();
    }

    /** Null if there are none. */
    static @Nullable String sentence(List<String> excluded, Collection<String> phrases) {
        Stream<String> first = excluded.isEmpty() ? Stream.of() : Stream.of(EXCLUDED + String.join(", ", excluded));
        List<String> distinct =
                Stream.concat(first, phrases.stream()).distinct().toList();
        return distinct.isEmpty() ? null : OPENING + String.join(BETWEEN, atMostNamed(distinct, "other things"));
    }

    private static List<String> atMostNamed(List<String> phrases, String rest) {
        return phrases.size() <= MOST_NAMED
                ? phrases
                : Stream.concat(phrases.stream().limit(MOST_NAMED), Stream.of(phrases.size() - MOST_NAMED + " " + rest))
                        .toList();
    }

    /** The phrases of the backups on either side of {@code time}. A restore finds out for itself what was excluded. */
    public static List<String> around(ClusterTime time, LedgerState ledger) {
        List<Outcome> done = ledger.backups().stream().filter(Outcome::isDone).toList();
        Comparator<Outcome> byTime = Comparator.comparing(Omissions::timeOf);
        return Stream.of(
                        done.stream()
                                .filter(each -> !timeOf(each).isAfter(time))
                                .max(byTime),
                        done.stream()
                                .filter(each -> !timeOf(each).isBefore(time))
                                .min(byTime))
                .flatMap(backup -> backup.map(Outcome::reason).stream())
                .filter(reason -> reason.startsWith(OPENING))
                .flatMap(reason -> Splitter.on(BETWEEN).splitToStream(reason.substring(OPENING.length())))
                .filter(phrase -> !phrase.startsWith(EXCLUDED))
                .distinct()
                .toList();
    }

    private static ClusterTime timeOf(Outcome done) {
        return Objects.requireNonNull(done.time());
    }

    private static void defaultConcerns(Server primary, List<String> found) {
        for (BsonDocument defaults :
                primary.find(Server.CONFIG, "settings", Fields.of("_id", "ReadWriteConcernDefaults"))) {
            if (defaults.isDocument("defaultReadConcern")) {
                found.add("the default read concern "
                        + defaults.getDocument("defaultReadConcern").toJson());
            }
            if (defaults.isDocument("defaultWriteConcern")) {
                found.add("the default write concern "
                        + defaults.getDocument("defaultWriteConcern").toJson());
            }
        }
    }

    private static void parameters(Server primary, List<String> found) {
        for (BsonDocument parameter : primary.find(Server.CONFIG, "clusterParameters", new BsonDocument())) {
            String name = Fields.text(parameter, "_id");
            int shapes = parameter.getArray("settingsArray", new BsonArray()).size();
            if (name.equals("querySettings") && shapes > 0) {
                found.add("query settings for " + Units.count(shapes, "query shape"));
            } else if (PARAMETERS.contains(name)) {
                found.add("the cluster parameter " + name);
            }
        }
    }

    private static void leftOutCollections(Server primary, List<String> found) {
        Set<String> names = new TreeSet<>();
        try (RawCursor catalog = primary.open(Server.ADMIN, NAMES)) {
            catalog.forEach(raw -> {
                BsonDocument listed = new RawBsonDocument(raw);
                if (LeftOut.mayBeAUsers(Fields.text(listed, "db"), Fields.text(listed, "name"))) {
                    names.add(Fields.text(listed, "db") + "." + Fields.text(listed, "name"));
                }
            });
        }
        found.addAll(atMostNamed(
                names.stream()
                        .map(name -> name + ", which is among the server's own")
                        .toList(),
                "more collections of that kind"));
    }

    private static void brokenValidators(Server primary, List<String> found) {
        Map<BsonDocument, Boolean> parsed = new HashMap<>();
        try (RawCursor validated = primary.open(Server.ADMIN, VALIDATED)) {
            validated.forEach(listed -> {
                CatalogEntry entry = CatalogEntry.fromListCatalog(new RawBsonDocument(listed));
                if (!parsed.computeIfAbsent(
                        entry.options().getDocument("validator"), filter -> ValidatorSyntax.parses(primary, filter))) {
                    found.add("the validator of " + entry.namespace()
                            + ", which the server no longer accepts and which a load leaves out");
                }
            });
        }
    }

    /** The search process finds its collection by UUID, and a load gives every collection a new one. */
    private static Optional<String> searchIndexes(Server primary) {
        List<BsonDocument> definitions = primary.find(SEARCH_DATABASE, SEARCH_TABLE, new BsonDocument());
        if (!definitions.isEmpty()) {
            Set<String> names = new TreeSet<>();
            definitions.forEach(each -> namesIn("", each).forEach(names::add));
            return Optional.of("search indexes " + names + ", which a loaded collection loses");
        }
        BsonDocument started = primary.run(Server.ADMIN, Server.command("getCmdLineOpts"));
        return started.getDocument("parsed")
                        .getDocument("setParameter", new BsonDocument())
                        .containsKey("mongotHost")
                ? Optional.of("any search indexes, which a loaded collection loses")
                : Optional.empty();
    }

    /** At any depth, as the form of these documents is the search process's own. */
    private static Stream<String> namesIn(String name, BsonValue value) {
        if (value.isDocument()) {
            return value.asDocument().entrySet().stream().flatMap(field -> namesIn(field.getKey(), field.getValue()));
        }
        return Set.of("name", "indexName").contains(name) && value.isString()
                ? Stream.of(value.asString().getValue())
                : Stream.empty();
    }
}
