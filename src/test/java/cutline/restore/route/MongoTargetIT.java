package cutline.restore.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.mongo.Cluster;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Scope;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.staging.OpenFiles;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The server refuses a stale leader's drops and renames, whatever kind of collection has taken the name since. */
class MongoTargetIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static String uri;
    private static Hosts hosts;

    @BeforeAll
    static void start() {
        uri = LAB.cluster(ClusterSpec.sharded(1).members(1)).uri();
        Cluster cluster = LAB.closing(Cluster.connect(new ConnectionString(uri)));
        hosts = new Hosts(cluster, List.copyOf(cluster.connector().hosts()), () -> {});
    }

    /** A router may not drop in {@code admin}. */
    @Test
    void aCommandThatWasGivenARouterRevokesTheConfigGroupsTokens() {
        hosts.leadingPrimary().configure("admin", Fields.of("create", "cutline.token.left"));

        new MongoTarget(hosts).revokeCommands();

        assertThat(hosts.leadingPrimary().all("admin", Fields.of("listCollections", 1)))
                .noneMatch(table -> Fields.text(table, "name").equals("cutline.token.left"));
    }

    @ParameterizedTest
    @CsvSource({"plain,false,false", "sharded,true,false", "series,false,true", "sharded_series,true,true"})
    void aLateCommandChangesNothing(String db, boolean sharded, boolean series) {
        MongoTarget target = new MongoTarget(hosts);
        Name live = create(new Name(db, "live"), sharded, series);
        Name staging = create(new Name(db, "cutline.staging.0123456789abcdef.1"), sharded, series);
        Map<Name, UUID> before = target.collections(db::equals);
        UUID gone = UUID.randomUUID();

        target.drop(live, gone);
        target.rename(staging, gone, live, before.get(live));
        target.rename(staging, before.get(staging), live, gone);
        target.rename(staging, before.get(staging), live, null);
        assertThat(target.collections(db::equals)).isEqualTo(before);

        target.rename(staging, before.get(staging), live, before.get(live));
        target.rename(staging, before.get(staging), live, before.get(live));
        target.drop(live, before.get(live));
        assertThat(target.collections(db::equals))
                .containsEntry(live, before.get(staging))
                .doesNotContainKey(staging);

        target.drop(live, before.get(staging));
        assertThat(target.collections(db::equals)).doesNotContainKey(live);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            true  | onto     | admin | {renameCollection: 'onto.other', to: 'onto.live', dropTarget: true}
            true  | away     | admin | {renameCollection: 'away.live', to: 'away.elsewhere'}
            true  | sharding | admin | {shardCollection: 'sharding.live', key: {_id: 1}}
            true  | index    | index | {createIndexes: 'live', indexes: [{key: {n: 1}, name: 'n'}]}
            true  | rule     | rule  | {collMod: 'live', validator: {n: 1}}
            true  | gone     | gone  | {drop: 'live'}
            true  | view     | view  | {create: 'all', viewOn: 'other', pipeline: []}
            true  | js       | js    | {insert: 'system.js', documents: [{_id: 'f'}, {_id: 'g'}]}
            false | near     | near  | {create: 'outside', viewOn: 'live', pipeline: []}
            false | next     | next  | {collMod: 'other', validator: {n: 1}}
            false | data     | data  | {insert: 'live', documents: [{create: 'live'}, {}]}
            """)
    void aChangeToADefinitionIsSeenIfItIsInTheScope(boolean seen, String db, String sentTo, String command) {
        MongoTarget target = new MongoTarget(hosts);
        List.of("live", "other").forEach(name -> create(new Name(db, name), false, false));
        Scope scope = new Scope(List.of(db + ".live", db + ".all", db + ".system.js"), null);
        ClusterTime before = target.now();

        hosts.router().run(sentTo, BsonDocument.parse(command));

        assertThat(target.isRedefinedSince(before, scope::covers)).isEqualTo(seen);
        assertThat(target.isRedefinedSince(target.now(), scope::covers)).isFalse();
    }

    @Test
    void aLoadIsRefusedIfAPrimaryCannotOpenItsFiles() {
        Name name = create(new Name("files", "orders"), false, false);
        OpenFiles files = new OpenFiles(hosts);

        files.requireRoomFor(List.of(withIndexes(name, 64)));

        assertThatThrownBy(() -> files.requireRoomFor(List.of(withIndexes(name, Integer.MAX_VALUE))))
                .isInstanceOf(Refused.class)
                .hasMessageContainingAll("a load needs 2147483848 more", "raise mongod's limit on open files");
    }

    /** Decoded, these 7 MB of schemas would not fit. */
    @Test
    void collectionsWithLargeSchemasAreListedInASmallHeap() throws IOException {
        BsonDocument properties = new BsonDocument();
        for (int field = 0; field < 2_500; field++) {
            properties.put("f" + field, Fields.of("bsonType", List.of("string", "null")));
        }
        BsonDocument validator = Fields.of("$jsonSchema", Fields.of("properties", properties));
        for (int tenant = 0; tenant < 50; tenant++) {
            hosts.router().change("schemas", Fields.of("create", "tenant" + tenant, "validator", validator));
        }
        String java = ProcessHandle.current().info().command().orElseThrow();
        String classPath = System.getProperty("java.class.path");

        Process lister = new ProcessBuilder(
                        java, "-Xmx64m", "-XX:+UseSerialGC", "-cp", classPath, Lister.class.getName(), uri)
                .redirectErrorStream(true)
                .start();

        assertThat(lister.inputReader().readAllAsString()).contains("listed 50");
    }

    static final class Lister {
        private Lister() {}

        static void main(String[] address) {
            try (Cluster cluster = Cluster.connect(new ConnectionString(address[0]))) {
                MongoTarget target = new MongoTarget(
                        new Hosts(cluster, List.copyOf(cluster.connector().hosts()), () -> {}));
                System.out.println(
                        "listed " + target.collections("schemas"::equals).size());
            }
        }
    }

    private static Planned withIndexes(Name name, int count) {
        List<BsonDocument> indexes = Collections.nCopies(count, new BsonDocument());
        return new Planned(
                name,
                new CollectionAt(name.db(), name.collection(), new BsonDocument(), indexes, List.of(), null, List.of()),
                List.of());
    }

    @Test
    void manyDatabasesAreListedAtOnceAsTheyAreOneByOne() {
        Parallel.forEach(
                8, IntStream.range(0, 70).boxed().toList(), i -> create(new Name("many" + i, "c"), i == 1, i == 2));
        hosts.router().change("many3", BsonDocument.parse("{create: 'view', viewOn: 'c', pipeline: [{$limit: 1}]}"));
        hosts.router().change("many4", Fields.of("drop", "c"));
        LiveCatalog expected = new LiveCatalog(new HashMap<>(), new HashMap<>());
        for (String db : LiveCatalog.databases(hosts)) {
            LiveCatalog one = LiveCatalog.read(hosts, db::equals);
            expected.collections().putAll(one.collections());
            expected.views().putAll(one.views());
        }
        long before = listCollectionsSoFar();

        assertThat(LiveCatalog.read(hosts, _ -> true)).isEqualTo(expected);
        assertThat(listCollectionsSoFar() - before).isLessThan(10);
        assertThat(LiveCatalog.read(hosts.dataGroups().getFirst(), _ -> true)).isEqualTo(expected);
    }

    private static long listCollectionsSoFar() {
        return hosts.router()
                .run("admin", Fields.of("serverStatus", 1))
                .getDocument("metrics")
                .getDocument("commands")
                .getDocument("listCollections")
                .getNumber("total")
                .longValue();
    }

    private static Name create(Name name, boolean sharded, boolean series) {
        BsonDocument create = Fields.of("create", name.collection());
        if (series) {
            create.append("timeseries", Fields.of("timeField", "t", "metaField", "m"));
        }
        hosts.router().change(name.db(), create);
        if (sharded) {
            hosts.router().change("admin", Fields.of("shardCollection", name, "key", Fields.of("m", 1)));
        }
        return series ? name.buckets() : name;
    }
}
