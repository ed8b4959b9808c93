package cutline.restore.schema;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.mongo.Creatable;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.ReplicaSetConfig;
import cutline.mongo.Server;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.fence.CommandFence;
import cutline.restore.fence.FencedEdit;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;

/** The secondary indexes of one collection on one group. Under a staging name, {@code uuid} fences every change. */
public record Indexes(Endpoint group, Name name, UUID uuid) {
    private static final String BUILDS_PARAMETER = "maxNumActiveUserIndexBuilds";

    /** Each build holds a connection. */
    private static final int MOST_BUILDS = 16;

    /** What to build for {@code source}. Documents do not expire by these; see {@link TtlRules}. */
    public static List<BsonDocument> specsOf(CollectionAt source) {
        return source.indexes().stream()
                .filter(spec -> isSecondary(spec) && !TtlRules.isBuiltLast(source, spec))
                .map(spec -> TtlRules.held(portable(spec, source)))
                .toList();
    }

    public static List<BsonDocument> stagingSpecsOf(CollectionAt source) {
        return specsOf(source).stream().map(TtlRules::staged).toList();
    }

    /** Builds what is missing, and waits for any build that an earlier holder began. On a live name, use {@link IndexBuilds}. */
    public void build(List<BsonDocument> specs) {
        if (!specs.isEmpty()) {
            group.change(name.db(), creating(specs));
        }
    }

    /** The same, but a majority has them only once it has a later write. */
    public void buildOnPrimary(List<BsonDocument> specs, BsonValue commitQuorum) {
        group.change(
                name.db(),
                withoutQuorum(specs).append("commitQuorum", commitQuorum).append("writeConcern", Fields.of("w", 1)));
    }

    BsonDocument creating(List<BsonDocument> specs) {
        BsonDocument command = withoutQuorum(specs);
        // A standalone server has no quorum, and takes none.
        Rejected.unless(() -> command.put("commitQuorum", commitQuorum(group)), ErrorCodes.NO_REPLICATION_ENABLED);
        return command;
    }

    private BsonDocument withoutQuorum(List<BsonDocument> specs) {
        return Fields.of(
                "createIndexes",
                name.collection(),
                "indexes",
                specs.stream().map(Creatable::asRequested).toList(),
                "collectionUUID",
                uuid);
    }

    /**
     * By default a build waits for every voting member, and so for ever if one is down. Beside a voter that builds no indexes,
     * the server takes only a number.
     */
    public static BsonValue commitQuorum(Endpoint group) {
        List<BsonDocument> voters = votersWithData(group);
        int building = (int) voters.stream().filter(Indexes::buildsIndexes).count();
        return building == voters.size() ? new BsonString("majority") : new BsonInt32(building / 2 + 1);
    }

    /** The address of a voting member that builds no indexes, if the group has one. */
    public static Optional<String> voterWithout(Endpoint group) {
        return votersWithData(group).stream()
                .filter(member -> !buildsIndexes(member))
                .map(member -> Fields.text(member, "host"))
                .findFirst();
    }

    private static boolean buildsIndexes(BsonDocument member) {
        return Fields.flag(member, "buildIndexes", true);
    }

    private static List<BsonDocument> votersWithData(Endpoint group) {
        return ReplicaSetConfig.read(group::run)
                .members()
                .filter(member -> Fields.flag(member, "votes", true) && ReplicaSetConfig.holdsData(member))
                .toList();
    }

    /** How many builds the server runs side by side. */
    public static int buildsAtOnce(Endpoint group) {
        BsonDocument reply = group.run(Server.ADMIN, Fields.of("getParameter", 1, BUILDS_PARAMETER, 1));
        return Math.clamp(reply.getNumber(BUILDS_PARAMETER).longValue(), 1, MOST_BUILDS);
    }

    /** Drops those that are not among {@code specs}, or are defined otherwise, unless the shard key still needs them. */
    public void dropOthers(List<BsonDocument> specs) {
        for (BsonDocument present : list()) {
            if (specs.stream().noneMatch(spec -> isSame(spec, present))) {
                drop(CatalogEntry.indexName(present));
            }
        }
    }

    /** Safe for a stale holder, as it can never remove an index that is wanted. */
    public void dropOtherNames(List<BsonDocument> specs) {
        Sets.difference(names(list()), names(specs)).forEach(this::drop);
    }

    /** Does nothing if the shard key still needs it. */
    private void drop(String index) {
        BsonDocument drop = Fields.of("dropIndexes", name.collection(), "index", index, "collectionUUID", uuid);
        Rejected.unless(
                () -> group.change(name.db(), drop),
                ErrorCodes.INDEX_NOT_FOUND,
                ErrorCodes.CANNOT_DROP_SHARD_KEY_INDEX);
    }

    /** For a live collection. The server does not ask whether the shard key needs them. */
    public void drop(CommandFence fence, Collection<String> indexes) {
        command(fence, "dropIndexes", indexes.stream().map(index -> Fields.of("index", index)));
    }

    /** For a live collection. */
    public void hide(CommandFence fence, Collection<String> indexes, boolean hidden) {
        command(
                fence,
                "collMod",
                indexes.stream().map(index -> Fields.of("index", Fields.of("name", index, "hidden", hidden))));
    }

    private void command(CommandFence fence, String verb, Stream<BsonDocument> fields) {
        fence.command(
                group,
                fields.map(one -> FencedEdit.command(verb, name, uuid, one)).toList());
    }

    /** The names of those that are still being built. */
    public Set<String> building() {
        return namesOf(listed -> listed.containsKey("buildUUID"));
    }

    public Set<String> finished() {
        return namesOf(listed -> !listed.containsKey("buildUUID"));
    }

    private Set<String> namesOf(Predicate<BsonDocument> wanted) {
        return names(
                group.all(name.db(), Fields.of("listIndexes", name.collection(), "includeBuildUUIDs", true)).stream()
                        .filter(wanted)
                        .map(listed -> listed.getDocument("spec", listed))
                        .toList());
    }

    /** Once {@code specs} are built: drops any index of another name, and fails unless exactly those are left. */
    public void requireOnly(List<BsonDocument> specs) {
        Set<String> wanted = names(specs);
        if (!names(list()).equals(wanted)) {
            dropOtherNames(specs);
            Set<String> left = names(list());
            if (!left.equals(wanted)) {
                throw new Failure(name + " has the indexes " + left + " instead of " + wanted);
            }
        }
    }

    /** Names an index that is missing, surplus, or defined otherwise than in {@code specs}. */
    public Optional<String> firstOtherThan(List<BsonDocument> specs) {
        Map<String, BsonDocument> listed = Maps.uniqueIndex(list(), CatalogEntry::indexName);
        // The server keeps a decimal bound as it was given, but lists a negative one as the smallest positive double.
        specs.forEach(spec -> Optional.ofNullable(listed.get(CatalogEntry.indexName(spec)))
                .ifPresent(namesake -> Stream.of("min", "max")
                        .filter(spec::isDecimal128)
                        .forEach(bound -> namesake.replace(bound, spec.get(bound)))));
        return Definitions.differentIndex(specs, List.copyOf(listed.values()));
    }

    public List<BsonDocument> list() {
        return group.all(name.db(), Fields.of("listIndexes", name.collection())).stream()
                .filter(Indexes::isSecondary)
                .toList();
    }

    /** The definitions in a logged {@code createIndexes}, or in an entry of an index build. */
    public static List<BsonDocument> builtBy(BsonDocument command) {
        return command.isArray("indexes")
                ? command.getArray("indexes").stream()
                        .map(BsonValue::asDocument)
                        .toList()
                : List.of(command.getDocument("spec", command));
    }

    static Set<String> names(List<BsonDocument> specs) {
        return specs.stream().map(CatalogEntry::indexName).collect(Collectors.toCollection(TreeSet::new));
    }

    public static boolean isSecondary(BsonDocument spec) {
        return !CatalogEntry.indexName(spec).equals(CatalogEntry.ID_INDEX) && !spec.containsKey("clustered");
    }

    static BsonDocument portable(BsonDocument stored, CollectionAt source) {
        return Creatable.index(stored, source.options());
    }

    /** An index is not rebuilt for its expiry time, which can be changed in place. */
    public static boolean isSame(BsonDocument one, BsonDocument other) {
        return CatalogEntry.indexName(one).equals(CatalogEntry.indexName(other))
                && one.containsKey(TtlRules.SECONDS) == other.containsKey(TtlRules.SECONDS)
                && Definitions.sameIndex(one, other, TtlRules.SECONDS);
    }
}
