package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Verify;
import com.google.common.collect.Iterables;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.Hold;
import cutline.archive.KeptBackup;
import cutline.archive.Manifest;
import cutline.archive.Membership;
import cutline.archive.Outcome;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.fold.CatalogEntry;
import cutline.fold.Unfoldable;
import cutline.inspect.ErasureSubject;
import cutline.kit.ExpectedFailure;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.DatabaseAt;
import cutline.past.GroupAt;
import cutline.past.Name;
import cutline.past.ViewAt;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Scope;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.selfcheck.DamageSearch;
import cutline.store.MemoryStore;
import cutline.store.MissingObject;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A held backup of one shard loses an object before it has bases of its own. Each document here has an object to itself. */
class SalvageTest {
    private static final Group CONFIG = new Group("c", "config", "config", Group.Role.CONFIG);
    private static final Group SHARD = new Group("s", "s", "s", Group.Role.SHARD);
    private static final String VERSION = "{uuid: UUID('00000000-0000-4000-8000-000000000001')}";
    private static final CatalogEntry SHARDS = entry(1, "config.shards");
    private static final CatalogEntry DATABASES = entry(2, "config.databases");
    private static final CatalogEntry USERS = entry(3, "admin.system.users");
    private static final CatalogEntry IDENTITY = entry(4, "admin.system.version");
    private static final CatalogEntry COORDINATORS = entry(5, "config.system.sharding_ddl_coordinators");
    private static final CatalogEntry ORDERS = entry(6, "shop.orders");
    private static final CatalogEntry CARTS = entry(7, "shop.carts");
    private static final CatalogEntry CACHE = entry(8, "db.cache");
    private static final CatalogEntry VIEWS = entry(9, "db.system.views");
    private static final CatalogEntry FEATURES = entry(10, "admin.system.version");
    private static final String VIEW = "{_id: 'db.all', viewOn: 'cache', pipeline: []}";

    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup config = new ModelGroup(archive, CONFIG, new Random(1), 0);
    private final ModelGroup shard = new ModelGroup(archive, SHARD, new Random(2), 10);
    private Map<Group, Base> images = Map.of();
    private ClusterTime held = ClusterTime.MIN;
    private String features = "8.0";

    @BeforeEach
    void backUp() {
        config.setShards(List.of(new Membership("s", ClusterTime.MIN, ClusterTime.MAX)));
        advance(60);
        copy("first");
        advance(60);
    }

    @Test
    void aShardsOwnTablesCostNothing() {
        hold();
        change(shard, IDENTITY, "{_id: 'shardIdentity'}");

        loseAndExpire(SHARD, IDENTITY);

        assertThat(archive.view().withdrawn()).isEmpty();
        assertThat(documents(archive.view(), "shop", "orders")).isOne();
    }

    @Test
    void theAccountsCostNoCollection() {
        hold();
        change(config, USERS, "{_id: 'admin.ada'}");

        loseAndExpire(CONFIG, USERS);

        assertThat(archive.view().withdrawn()).map(Withdrawal::only).containsExactly("admin.system.users");
        ArchiveView view = archive.view().about(List.of("shop"));
        assertThat(documents(view, "shop", "orders")).isOne();
        assertThatThrownBy(() -> ClusterAt.of(view, held).users("config")).isInstanceOf(Unfoldable.class);
    }

    @Test
    void routingTablesWhoseRowsHaveNotChangedSinceComeFromTheNextImage() {
        hold();
        config.log(document(DATABASES, held.next(), Version.Kind.INSERT, "{_id: 'db'}"));
        shard.advance(1, 0);

        loseAndExpire(CONFIG, DATABASES);

        assertThat(archive.view().withdrawn()).isEmpty();
        assertThat(ClusterAt.of(archive.view(), held).databases()).containsExactly(new DatabaseAt("shop", "s"));
        assertThat(documents(archive.view(), "shop", "orders")).isOne();
    }

    @Test
    void soDoViews() {
        hold();

        loseAndExpire(SHARD, VIEWS);

        assertThat(ClusterAt.of(archive.view(), held).views())
                .map(ViewAt::namespace)
                .containsExactly("db.all");
    }

    @Test
    void viewsThatHaveChangedSinceCostOnlyTheirDatabase() {
        hold();
        change(shard, VIEWS, VIEW);
        loseAndExpire(SHARD, VIEWS);
        ClusterAt then = ClusterAt.of(archive.view().about(List.of("shop")), held);

        assertThatCode(() -> DesiredState.of(then, new Scope(List.of("shop"), null), Placement.unmoved(then), true))
                .doesNotThrowAnyException();
        assertThat(then.names()).contains(new Name("shop", "orders"), new Name("db", "cache"));
        assertThatThrownBy(() -> DesiredState.of(then, Scope.EVERYTHING, Placement.unmoved(then), true))
                .isInstanceOf(Unfoldable.class);
    }

    @Test
    void aLostRunOfTheLogCostsOnlyTheCollectionsThatItMayHold() {
        ClusterTime written = shard.now().next();
        shard.log(
                document(IDENTITY, written, Version.Kind.INSERT, "{_id: 'note'}"),
                document(ORDERS, written, Version.Kind.INSERT, "{_id: 2}"));
        config.advance(1, 0);
        String run = newestRunOf(SHARD);
        advance(60);
        hold();

        loseAndExpire(SHARD, run);

        assertThat(archive.view().withdrawn()).map(Withdrawal::only).containsExactly("shop.orders");
        assertThat(documents(archive.view().about(List.of("shop.carts")), "shop", "carts"))
                .isOne();
    }

    @Test
    void oneInsideADropStillHasWhatWasDropped() {
        dropTheShopsCollections();
        hold();

        loseAndExpire(SHARD, CACHE);

        assertThat(documents(archive.view().about(List.of("shop")), "shop", "orders"))
                .isOne();
    }

    @Test
    void butForOneThatIsItselfDamaged() {
        dropTheShopsCollections();
        hold();

        loseAndExpire(SHARD, CARTS);

        assertThat(archive.view().withdrawn()).map(Withdrawal::only).containsExactly("shop.carts");
        assertThat(documents(archive.view().about(List.of("shop.orders")), "shop", "orders"))
                .isOne();
        assertThatThrownBy(() -> documents(archive.view().ignoringWithdrawals(), "shop", "carts"))
                .isInstanceOf(Unfoldable.class);
    }

    @Test
    void aLostCollectionDeniesNoDocumentEvenIfItsTimeIsPutBack() {
        hold();
        loseAndExpire(SHARD, CARTS);
        archive.withdrawals().reverse(ClusterTime.MIN, ClusterTime.MAX, null);
        ClusterAt then = ClusterAt.of(archive.view(), held);
        CollectionAt carts = then.collection("shop", "carts").orElseThrow();
        Key first = Key.of(carts.uuid(), SortKey.of(new BsonInt32(0)));

        assertThatThrownBy(() -> then.find(carts, List.of(new BsonInt32(1)))).isInstanceOf(Unfoldable.class);
        assertThatThrownBy(() -> then.documents(
                                carts,
                                carts.parts().getFirst(),
                                KeyRange.of(carts.uuid()).after(first))
                        .toList())
                .isInstanceOf(Unfoldable.class);
        assertThat(subject(archive.view(), "carts")
                        .restorable(List.of(new BsonInt32(2)))
                        .ids())
                .isEmpty();
    }

    @Test
    void aDocumentInDoubtHidesNoOtherFromAnErasure() {
        ClusterTime written = shard.now().next();
        Key inDoubt = Key.of(ORDERS.uuid(), SortKey.of(new BsonInt32(2)));
        shard.log(
                new Version(
                        inDoubt,
                        written,
                        0,
                        Version.Kind.INSERT,
                        GroupAt.blank(inDoubt).bytes()),
                document(ORDERS, written, Version.Kind.INSERT, "{_id: 3}"));
        config.advance(1, 0);
        hold();
        loseAndExpire(SHARD, CACHE);

        assertThat(subject(archive.view().ignoringWithdrawals(), "orders")
                        .restorable(List.of(new BsonInt32(2), new BsonInt32(3)))
                        .ids())
                .containsExactly(BsonDocument.parse("{_id: 3}"));
    }

    @Test
    @ExpectedFailure(
            "a held backup gets its own bases only when its log is about to expire, and every restore needs the routing tables")
    void oneOutlastsDamageToRoutingTablesThatHaveChangedSince() {
        hold();
        new Compactor(archive, CONFIG, 1).settle();
        change(config, DATABASES, "{_id: 'db', primary: 's', version: %s}".formatted(VERSION));

        loseAndExpire(CONFIG, DATABASES);

        assertThat(archive.view().restorable()).anyMatch(span -> span.contains(held));
    }

    @Test
    void butItIsKeptWithAllElse() {
        hold();
        change(config, DATABASES, "{_id: 'db', primary: 's', version: %s}".formatted(VERSION));

        loseAndExpire(CONFIG, DATABASES);

        requireWithdrawnButKept();
    }

    @Test
    void asAreTheOtherGroupsIfOneHasLostItsCatalog() {
        hold();

        loseAndExpire(
                CONFIG,
                new Manifest(archive.store(), images.get(CONFIG).manifest())
                        .runs()
                        .getFirst()
                        .object());

        requireWithdrawnButKept();
    }

    private void requireWithdrawnButKept() {
        assertThat(archive.view().restorable()).noneMatch(span -> span.contains(held));
        ArchiveView putBack = archive.view().ignoringWithdrawals();
        assertThat(putBack.keptBelowFloor()).map(KeptBackup::id).containsExactly("held");
        GroupAt ofShard = new GroupAt(
                archive.store(), putBack.group(SHARD.id()).orElseThrow().sourcesAt(held));
        assertThat(ofShard.documents(KeyRange.of(ORDERS.uuid())).toList()).hasSize(1);
        assertThatThrownBy(() -> documents(putBack, "shop", "orders")).isInstanceOf(Unfoldable.class);
        assertThat(subject(putBack, "orders")
                        .restorable(List.of(new BsonInt32(1)))
                        .ids())
                .hasSize(1);
    }

    @Test
    void aLostVersionIsTheHigherOfThoseAroundIt() {
        ClusterTime written = config.now().next();
        config.log(
                document(FEATURES, written, Version.Kind.INSERT, "{_id: 'note'}"),
                document(FEATURES, written.next(), Version.Kind.INSERT, "{_id: 'other'}"));
        shard.advance(1, 0);
        String run = newestRunOf(CONFIG);
        hold(written);
        features = "7.0";

        loseAndExpire(CONFIG, run);

        assertThat(archive.view().withdrawn()).isEmpty();
        assertThat(ClusterAt.of(archive.view(), held).version()).isEqualTo("8.0");
    }

    @Test
    void aDatabaseThatALostCommandMayHaveBeenChangingIsWithdrawn() {
        ClusterTime begun = shard.now().next();
        String drop = "{_id: {namespace: 'db', operationType: 'dropDatabase'}}";
        shard.log(
                document(COORDINATORS, begun, Version.Kind.INSERT, drop),
                document(COORDINATORS, begun.next(), Version.Kind.REPLACE, drop));
        config.advance(1, 0);
        String run = newestRunOf(SHARD);
        hold(begun);
        advance(60);
        ClusterTime ended = shard.now().next();
        Key coordinator =
                document(COORDINATORS, ended, Version.Kind.INSERT, drop).key();
        shard.log(
                new Version(CACHE.key(), ended, 0, Version.Kind.DELETE, new byte[0]),
                new Version(coordinator, ended.next(), 0, Version.Kind.DELETE, new byte[0]));
        config.advance(1, 0);

        loseAndExpire(SHARD, run);

        assertThat(archive.view().withdrawn()).map(Withdrawal::only).containsExactly("db");
        assertThat(documents(archive.view().about(List.of("shop")), "shop", "orders"))
                .isOne();
    }

    @Test
    void aLostRunThatSpansItsTimeCostsNoMoreThanAnother() {
        ClusterTime written = shard.now().next();
        shard.log(
                document(IDENTITY, written, Version.Kind.INSERT, "{_id: 'note'}"),
                document(ORDERS, written.next(), Version.Kind.INSERT, "{_id: 2}"));
        config.advance(1, 0);
        String run = newestRunOf(SHARD);
        hold(written);

        loseAndExpire(SHARD, run);

        assertThat(archive.view().withdrawn()).map(Withdrawal::only).containsExactly("shop.orders");
        assertThat(documents(archive.view().about(List.of("shop.carts")), "shop", "carts"))
                .isOne();
    }

    private String newestRunOf(Group group) {
        return archive.group(group, archive.contents())
                .unmergedSlices()
                .getLast()
                .object();
    }

    private static ErasureSubject subject(ArchiveView view, String collection) {
        return new ErasureSubject(
                () -> view,
                new Name("shop", collection),
                new Control(new MemoryTable(new ManualClock()), new Silence()));
    }

    private void dropTheShopsCollections() {
        ClusterTime begun = shard.now().next();
        shard.log(
                document(
                        COORDINATORS,
                        begun,
                        Version.Kind.INSERT,
                        "{_id: {namespace: 'shop', operationType: 'dropDatabase'}}"),
                new Version(ORDERS.key(), begun.next(), 0, Version.Kind.DELETE, new byte[0]),
                new Version(CARTS.key(), begun.next(), 1, Version.Kind.DELETE, new byte[0]));
        config.advance(1, 0);
    }

    private void change(ModelGroup group, CatalogEntry table, String row) {
        group.log(document(table, held.next(), Version.Kind.REPLACE, row));
        (group.equals(shard) ? config : shard).advance(1, 0);
    }

    private void hold() {
        hold(shard.now());
    }

    private void hold(ClusterTime time) {
        held = time;
        archive.begin("held");
        archive.decide(new Outcome("held", held, null, held.instant(), false, 0, 0, 0, List.of())
                .withHold(new Hold("audit", Duration.ofDays(365))));
    }

    private void loseAndExpire(Group group, CatalogEntry collection) {
        List<RunRef> runs = new Manifest(archive.store(), images.get(group).manifest()).runs();
        loseAndExpire(
                group,
                Iterables.find(runs, run -> run.firstKey().collection().equals(collection.uuid()))
                        .object());
    }

    private void loseAndExpire(Group group, String object) {
        archive.store().delete(object);
        Verify.verify(
                new DamageSearch(archive, group, new ManualClock()).missing().size() == 1);
        advance(60);
        copy("mending");
        List<Compactor> compactors = List.of(new Compactor(archive, SHARD, 2), new Compactor(archive, CONFIG, 2));
        for (int day = 0; day < 10; day++) {
            advance(86_400);
            config.done("daily" + day);
            compactors.forEach(SalvageTest::settle);
        }
        Verify.verify(archive.ledger().read().floor().isAfter(held));
    }

    /** A merge reports a missing run once, and goes on. */
    private static void settle(Compactor compactor) {
        try {
            compactor.settle();
        } catch (MissingObject reported) {
            compactor.settle();
        }
    }

    private int documents(ArchiveView view, String db, String name) {
        ClusterAt then = ClusterAt.of(view, held);
        CollectionAt collection = then.collection(db, name).orElseThrow();
        return then.documents(collection, collection.parts().getFirst())
                .toList()
                .size();
    }

    private void advance(int seconds) {
        config.advance(seconds, 0);
        shard.advance(seconds, 0);
    }

    private void copy(String backup) {
        Stream<Stream<Version>> ofConfig = Stream.of(
                image(SHARDS, "{_id: 's'}"),
                image(
                        DATABASES,
                        "{_id: 'db', primary: 's', version: %s}".formatted(VERSION),
                        "{_id: 'shop', primary: 's', version: %s}".formatted(VERSION)),
                image(USERS, "{_id: 'admin.ada'}"),
                image(FEATURES, "{_id: 'featureCompatibilityVersion', version: '%s'}".formatted(features)));
        Stream<Stream<Version>> ofShard = Stream.of(
                image(IDENTITY, "{_id: 'shardIdentity'}"),
                image(COORDINATORS),
                image(ORDERS, "{_id: 1}"),
                image(CARTS, "{_id: 1}"),
                image(CACHE, "{_id: 1}"),
                image(VIEWS, VIEW));
        images = Map.of(
                CONFIG, config.copy(backup, 1, ofConfig.flatMap(each -> each).toArray(Version[]::new)),
                SHARD, shard.copy(backup, 1, ofShard.flatMap(each -> each).toArray(Version[]::new)));
        config.done(backup, images.get(CONFIG), images.get(SHARD));
    }

    private Stream<Version> image(CatalogEntry collection, String... documents) {
        return Stream.concat(
                Stream.of(new Version(collection.key(), shard.now(), 0, Version.Kind.IMAGE, collection.toBytes())),
                Stream.of(documents).map(json -> document(collection, shard.now(), Version.Kind.IMAGE, json)));
    }

    private static Version document(CatalogEntry collection, ClusterTime time, Version.Kind kind, String json) {
        byte[] body = RawDocument.of(BsonDocument.parse(json)).copy();
        return new Version(Key.of(collection.uuid(), SortKey.ofId(body)), time, 0, kind, body);
    }

    private static CatalogEntry entry(int number, String namespace) {
        Name name = Name.parse(namespace);
        return new CatalogEntry(name.db(), name.collection(), Runs.collection(number), new BsonDocument(), List.of());
    }
}
