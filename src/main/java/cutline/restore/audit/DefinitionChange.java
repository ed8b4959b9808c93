package cutline.restore.audit;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.OplogSince;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Scope;
import cutline.restore.schema.TtlRules;
import cutline.restore.schema.Views;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonRegularExpression;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * A logged change to anything but an application's documents: a command on a collection, a new shard key, or a write to a
 * view or a stored script. The oplog does not say who made it.
 *
 * @param name of what was changed. That of a stored script is its table's
 * @param entry the operation, taken out of any transaction
 */
public record DefinitionChange(ClusterTime time, Name name, BsonDocument entry) {
    public static final String RENAME = "renameCollection";

    private static final List<String> OF_SHARD_KEYS =
            List.of("shardCollection", "refineCollectionShardKey", "reshardCollection");
    private static final BsonRegularExpression TABLES = new BsonRegularExpression(
            "^[^.]+\\.(" + Pattern.quote(Views.TABLE) + "|" + Pattern.quote(DesiredState.SCRIPTS) + ")$");

    /** Those of user databases, oldest first, and without a migration's. An oplog that has lost {@code time} gives fewer. */
    public static List<DefinitionChange> since(Hosts hosts, ClusterTime time) {
        BsonDocument filter = ClientWrites.entriesWith(anyKind());
        return Parallel.flatMap(
                        Hosts.GROUPS_AT_ONCE,
                        hosts.dataGroups(),
                        group -> new OplogSince(hosts, group, time).stillOnPrimary(filter))
                .flatMap(DefinitionChange::within)
                .filter(change -> Namespaces.isUserDatabase(change.name.db()))
                .sorted(Comparator.comparing(DefinitionChange::time))
                .toList();
    }

    /** A restore makes nothing but staging before its first live change, and the table for the views that it tries out. */
    public boolean concerns(Predicate<Name> names) {
        return !name.inStaging()
                && !repeatsExpiry()
                && Stream.concat(Stream.of(name), renamedTo().stream())
                        .anyMatch(each -> names.test(each)
                                && (each.ordinary() || each.collection().equals(DesiredState.SCRIPTS)));
    }

    /** A new primary does that by itself to each TTL index whose time {@code collMod} has stored as a long. */
    private boolean repeatsExpiry() {
        if (!verb().equals("collMod") || !body().keySet().equals(Set.of("collMod", "index"))) {
            return false;
        }
        BsonDocument index = body().getDocument("index");
        BsonDocument before =
                entry.getDocument("o2", new BsonDocument()).getDocument("indexOptions_old", new BsonDocument());
        return index.keySet().equals(Set.of("name", TtlRules.SECONDS))
                && before.isNumber(TtlRules.SECONDS)
                && Objects.equals(TtlRules.seconds(index), TtlRules.seconds(before));
    }

    public boolean isWrite() {
        return ClientWrites.OF_DOCUMENTS.contains(op(entry));
    }

    /** The command's name, or the oplog's letter for anything else. */
    public String verb() {
        return op(entry).equals(ClientWrites.COMMAND) ? body().getFirstKey() : op(entry);
    }

    public BsonDocument body() {
        return entry.getDocument("o");
    }

    /** For a write, that of its table. */
    public Optional<UUID> collection() {
        return entry.isBinary("ui") ? Optional.of(entry.getBinary("ui").asUuid()) : Optional.empty();
    }

    /** The {@code _id} of the view or script that a write has changed. */
    public BsonValue id() {
        return idOf(entry);
    }

    public Optional<Name> renamedTo() {
        return verb().equals(RENAME) ? Optional.of(Name.parse(Fields.text(body(), "to"))) : Optional.empty();
    }

    public String describe() {
        return "a change to " + name.visible() + " at " + time;
    }

    private static BsonDocument anyKind() {
        BsonDocument present = Fields.of("$exists", true);
        BsonRegularExpression staging = new BsonRegularExpression(Pattern.quote(Namespaces.STAGING_PREFIX));
        List<BsonDocument> kinds = new ArrayList<>();
        kinds.add(Fields.of("op", ClientWrites.COMMAND, "ui", present, "o.create", Fields.of("$not", staging)));
        kinds.add(Fields.of("op", Fields.of("$in", ClientWrites.OF_DOCUMENTS), "ns", TABLES));
        OF_SHARD_KEYS.forEach(command -> kinds.add(Fields.of("op", "n", "o2." + command, present)));
        return Fields.of("$or", kinds, "fromMigrate", Fields.of("$ne", true));
    }

    private static Stream<DefinitionChange> within(BsonDocument logged) {
        return ClientWrites.within(logged)
                .flatMap(entry ->
                        subjectOf(entry)
                                .map(name -> new DefinitionChange(OplogSince.timeOf(logged), name, entry))
                                .stream());
    }

    /** Empty for the other writes of a transaction. */
    private static Optional<Name> subjectOf(BsonDocument entry) {
        Optional<Name> logged = named(entry.get("ns"));
        if (logged.isEmpty() || op(entry).equals("n")) {
            return logged;
        }
        if (op(entry).equals(ClientWrites.COMMAND)) {
            BsonDocument command = entry.getDocument("o");
            return command.containsKey(RENAME)
                    ? named(command.get(RENAME))
                    : Optional.of(command.getFirstKey())
                            .filter(command::isString)
                            .map(verb -> new Name(logged.get().db(), Fields.text(command, verb)));
        }
        return logged.get().collection().equals(Views.TABLE)
                ? named(idOf(entry))
                : logged.filter(table -> table.collection().equals(DesiredState.SCRIPTS));
    }

    private static Optional<Name> named(@Nullable BsonValue namespace) {
        return Optional.ofNullable(namespace)
                .filter(BsonValue::isString)
                .map(text -> text.asString().getValue())
                .filter(text -> !Scope.namesDatabase(text))
                .map(Name::parse);
    }

    static BsonValue idOf(BsonDocument write) {
        return write.getDocument(op(write).equals("u") ? "o2" : "o").get("_id", BsonNull.VALUE);
    }

    private static String op(BsonDocument entry) {
        return Fields.text(entry, "op");
    }
}
