package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.control.Origin;
import cutline.control.PastRenames.Rename;
import cutline.diff.GroupLog.CatalogChange;
import cutline.fold.CatalogEntry;
import cutline.past.Name;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class NameHoldersTest {
    private final NameHolders holders = new NameHolders();
    private final Map<UUID, CatalogEntry> alive = new HashMap<>();
    private long time;

    @Test
    void aLoadIsFollowedFromEitherEndWhateverBothAreNamedNow() {
        UUID original = create("staff");
        rename(original, "spoiled");
        UUID loaded = load(original, "staff");
        rename(loaded, "crew");

        assertThat(relatives("crew")).containsExactlyInAnyOrder(original, loaded);
        assertThat(relatives("spoiled")).containsExactlyInAnyOrder(original, loaded);
    }

    @Test
    void aNameThatRestoresUseInTurnDoesNotRelateTheirCopies() {
        UUID products = create("products");
        UUID suppliers = create("suppliers");
        drop(load(products, "scratch"));
        UUID mended = load(suppliers, "scratch");
        drop(suppliers);
        rename(mended, "suppliers");

        assertThat(relatives("suppliers")).containsExactlyInAnyOrder(suppliers, mended);
    }

    @Test
    void aCopyUnderAnotherNameIsApartWhileItsOriginalLivesOn() {
        UUID original = create("customers");
        UUID copy = load(original, "copy");
        UUID loaded = load(original, "customers");
        drop(original);

        assertThat(relatives("copy")).containsExactly(copy);
        assertThat(relatives("customers")).containsExactlyInAnyOrder(original, loaded);
    }

    @Test
    void onlyTheLastHolderOfANameStandsForAnOriginalThatIsGone() {
        UUID products = create("products");
        UUID suppliers = create("suppliers");
        drop(products);
        drop(suppliers);
        UUID earlier = load(products, "scratch");
        drop(earlier);
        UUID last = load(suppliers, "scratch");

        assertThat(relatives("scratch")).containsExactlyInAnyOrder(earlier, last, suppliers);
    }

    @Test
    void theServersOwnCopiesAreFollowed() {
        UUID original = create("orders");
        UUID onNewPrimary = create("orders");
        drop(original);
        UUID capped = create("tmpAb3xZ.convertToCapped.orders");
        drop(onNewPrimary);
        rename(capped, "orders");
        UUID resharded = create("system.resharding." + capped);
        drop(capped);
        rename(resharded, "orders");
        rename(resharded, "sales");

        assertThat(relatives("sales")).containsExactlyInAnyOrder(original, onNewPrimary, capped, resharded);
    }

    @Test
    void aNameThatIsUsedAgainRelatesNothing() {
        drop(create("scratch"));
        UUID created = create("scratch");
        rename(created, "created");
        drop(create("scratch"));
        UUID fromOtherDatabase = create("tmpAb3xZ.renameCollection");
        rename(fromOtherDatabase, "scratch");
        rename(fromOtherDatabase, "arrived");

        assertThat(relatives("created")).containsExactly(created);
        assertThat(relatives("arrived")).containsExactly(fromOtherDatabase);
    }

    @Test
    void norDoesOneThatWasBorrowedWhileItsHolderHadAnother() {
        UUID holder = create("orders");
        rename(holder, "aside");
        UUID borrower = create("orders");
        rename(borrower, "other");
        rename(holder, "orders");
        drop(holder);

        assertThat(relatives("other")).containsExactly(borrower);
    }

    @Test
    void aRenameBetweenDatabasesIsFollowedUnlessAnotherDropCouldBeItsSource() {
        UUID source = createIn("staff");
        UUID moved = create("tmpAb3xZ.renameCollection");
        rename(moved, "people");
        drop(source);
        assertThat(relatives("people")).containsExactlyInAnyOrder(source, moved);

        assertThat(possibleRelatives(source, moved)).isEmpty();

        UUID other = createIn("logs");
        drop(other);
        assertThat(relatives("people")).containsExactly(moved);
        assertThat(possibleRelatives(moved)).containsExactly(source, other);
        assertThat(possibleRelatives(source)).containsExactly(moved);
    }

    @Test
    void renamesBetweenDatabasesInARowAreEachFollowedFromEitherEnd() {
        UUID staff = createIn("staff");
        UUID logs = createIn("logs");
        UUID people = moveHere(staff, "people");
        UUID notes = moveHere(logs, "notes");

        assertThat(relatives("people")).containsExactlyInAnyOrder(staff, people);
        assertThat(relatives("notes")).containsExactlyInAnyOrder(logs, notes);
        assertThat(holders.withRelatives("staff.all", alive.keySet())).containsExactlyInAnyOrder(staff, people);
    }

    @Test
    void oneWhoseLogHasExpiredIsInDoubt() {
        CatalogEntry kept = new CatalogEntry("staff", "all", UUID.randomUUID(), new BsonDocument(), List.of());
        holders.add(next(), kept);
        UUID moved = UUID.randomUUID();
        holders.add(new Rename(moved, null, "shop.tmpAb3xZ.renameCollection", next()));
        holders.add(new Rename(moved, null, "shop.people", next()));
        holders.add(new Rename(kept.uuid(), null, null, next()));

        assertThat(possibleRelatives(moved)).containsExactly(kept.uuid());
    }

    @Test
    void soIsACollectionThatTurnsUpWhereNothingWasRecorded() {
        CatalogEntry kept = entry(UUID.randomUUID(), "customers");
        CatalogEntry present = entry(UUID.randomUUID(), "clients");
        holders.add(next(), kept);
        holders.add(next(), present);
        alive.put(present.uuid(), present);

        assertThat(possibleRelatives(present.uuid())).containsExactly(kept.uuid());
        assertThat(possibleRelatives(create("orders"))).isEmpty();
    }

    @Test
    void aPromotionHidesNoEarlierCopy() {
        UUID original = create("staff");
        UUID loaded = load(original, "staff");
        drop(original);
        rename(loaded, "crew");
        holders.add(new Origin("shop.crew", loaded, loaded, false));

        assertThat(relatives("crew")).containsExactlyInAnyOrder(original, loaded);
    }

    @Test
    void aLoadFromBeforeTheLogIsFollowedByName() {
        CatalogEntry kept = entry(UUID.randomUUID(), "members");
        CatalogEntry loaded = entry(UUID.randomUUID(), "members");
        holders.add(next(), kept);
        holders.add(next(), loaded);
        alive.put(loaded.uuid(), loaded);
        rename(loaded.uuid(), "people");

        assertThat(relatives("people")).containsExactlyInAnyOrder(kept.uuid(), loaded.uuid());
    }

    @Test
    void aRecordedRenameLeadsToAKeptBackupButNotToTheNamesNextUser() {
        CatalogEntry kept = entry(UUID.randomUUID(), "members");
        holders.add(next(), kept);
        UUID moved = renamedBeforeTheLog("members", "people");
        UUID unrelated = renamedBeforeTheLog("members", "clubs");

        assertThat(relatives("people")).containsExactlyInAnyOrder(kept.uuid(), moved);
        assertThat(relatives("clubs")).containsExactly(unrelated);
    }

    @Test
    void recordedCreationsAndDropsTellAMovedCollectionFromANameThatIsUsedAgain() {
        CatalogEntry products = entry(UUID.randomUUID(), "import");
        CatalogEntry members = entry(UUID.randomUUID(), "members");
        holders.add(next(), products);
        holders.add(next(), members);
        holders.add(new Rename(products.uuid(), null, null, next()));
        ClusterTime created = next();
        holders.add(new Rename(members.uuid(), null, null, next()));
        UUID leads = renamedBeforeTheLog("import", "leads");
        UUID moved = renamedBeforeTheLog("members", "people");
        holders.add(new Rename(leads, null, "shop.import", created));
        holders.add(new Rename(moved, null, "shop.members", created));

        assertThat(relatives("leads")).containsExactly(leads);
        assertThat(relatives("people")).containsExactlyInAnyOrder(members.uuid(), moved);
    }

    @Test
    void withoutTheDropANameThatIsUsedAgainIsOnlyInDoubt() {
        CatalogEntry products = entry(UUID.randomUUID(), "import");
        holders.add(next(), products);
        ClusterTime created = next();
        UUID leads = renamedBeforeTheLog("import", "leads");
        holders.add(new Rename(leads, null, "shop.import", created));
        List.of(products.uuid(), leads).forEach(each -> holders.addShard(each, "first"));

        assertThat(relatives("leads")).containsExactly(leads);
        assertThat(possibleRelatives(leads)).containsExactly(products.uuid());
    }

    @Test
    void theCloneOfAFailedMoveHidesNothingFromTheNextMove() {
        CatalogEntry kept = entry(UUID.randomUUID(), "members");
        holders.add(next(), kept);
        UUID aborted = UUID.randomUUID();
        holders.add(new Rename(aborted, null, "shop.members", next()));
        holders.add(new Rename(aborted, null, null, next()));
        ClusterTime created = next();
        holders.add(new Rename(kept.uuid(), null, null, next()));
        UUID moved = renamedBeforeTheLog("members", "people");
        holders.add(new Rename(moved, null, "shop.members", created));

        assertThat(relatives("people")).contains(kept.uuid(), moved);
    }

    @Test
    void halfOfAMoveRaisesADoubtButAnOrdinaryDropOrCreationDoesNot() {
        CatalogEntry lost = entry(UUID.randomUUID(), "customers");
        CatalogEntry dropped = entry(UUID.randomUUID(), "orders");
        UUID elsewhere = UUID.randomUUID();
        UUID beside = UUID.randomUUID();
        holders.add(next(), lost);
        holders.add(next(), dropped);
        holders.add(new Rename(dropped.uuid(), "shop.orders", "shop.orders", next()));
        holders.add(new Rename(elsewhere, null, "shop.clients", next()));
        holders.add(new Rename(beside, null, "shop.leads", next()));
        holders.add(new Rename(dropped.uuid(), null, null, next()));
        List.of(lost.uuid(), dropped.uuid(), beside).forEach(each -> holders.addShard(each, "first"));
        holders.addShard(elsewhere, "second");

        assertThat(possibleRelatives(elsewhere)).contains(lost.uuid()).doesNotContain(dropped.uuid());
        assertThat(possibleRelatives(lost.uuid())).contains(elsewhere);
        alive.put(elsewhere, entry(elsewhere, "clients"));
        assertThat(possibleRelatives(beside)).isEmpty();
    }

    @Test
    void aNameThatWasGivenUpBeforeAnyTimeKeptLeadsNowhere() {
        UUID products = UUID.randomUUID();
        time++;
        Rename early = new Rename(products, "shop.import", "shop.products", next());
        new Ancestry(List.of(), List.of(early)).addTo(holders, next());
        assertThat(holders.named(Set.of("shop.import"))).isEmpty();

        UUID people = create("import");

        assertThat(relatives("import")).containsExactly(people);
    }

    @Test
    void loadsThatTheLogDoesNotShowAreFollowedThroughLaterRenamesAndReshards() {
        UUID source = UUID.randomUUID();
        UUID between = UUID.randomUUID();
        UUID renamed = create("crew");
        holders.add(new Origin("shop.staff", between, source, false));
        holders.add(new Origin("shop.people", renamed, between, false));
        UUID beforeReshard = UUID.randomUUID();
        UUID resharded = create("orders");
        holders.add(new Origin("shop.orders", UUID.randomUUID(), beforeReshard, false));

        assertThat(relatives("crew")).containsExactlyInAnyOrder(source, between, renamed);
        assertThat(relatives("orders")).contains(resharded, beforeReshard).doesNotContain(source);
    }

    @Test
    void suchACopyIsApartTooWhileItsOriginalLivesOn() {
        UUID original = UUID.randomUUID();
        UUID copy = create("copy");
        UUID loaded = create("customers");
        holders.add(new Origin("shop.copy", copy, original, true));
        holders.add(new Origin("shop.customers", loaded, original, false));

        assertThat(relatives("copy")).containsExactly(copy);
        assertThat(relatives("customers")).containsExactlyInAnyOrder(original, loaded);
    }

    private List<UUID> relatives(String name) {
        return holders.withRelatives("shop." + name, alive.keySet());
    }

    private List<UUID> possibleRelatives(UUID... known) {
        return holders.possibleRelatives(List.of(known), alive.keySet());
    }

    private UUID moveHere(UUID source, String name) {
        UUID moved = create("tmpAb3xZ.renameCollection");
        rename(moved, name);
        drop(source);
        return moved;
    }

    private UUID renamedBeforeTheLog(String from, String to) {
        UUID collection = UUID.randomUUID();
        time++;
        holders.add(new Rename(collection, "shop." + from, "shop." + to, next()));
        alive.put(collection, entry(collection, to));
        return collection;
    }

    private UUID load(UUID source, String name) {
        UUID staged =
                create(new Name("shop", name).staging("restore-" + time, source).collection());
        rename(staged, name);
        return staged;
    }

    private UUID create(String name) {
        UUID collection = UUID.randomUUID();
        rename(collection, name);
        return collection;
    }

    private UUID createIn(String db) {
        CatalogEntry created = new CatalogEntry(db, "all", UUID.randomUUID(), new BsonDocument(), List.of());
        holders.add(new CatalogChange(next(), alive.put(created.uuid(), created), created));
        return created.uuid();
    }

    private void rename(UUID collection, String name) {
        CatalogEntry after = entry(collection, name);
        holders.add(new CatalogChange(next(), alive.put(collection, after), after));
    }

    private void drop(UUID collection) {
        holders.add(new CatalogChange(next(), alive.remove(collection), null));
    }

    private static CatalogEntry entry(UUID collection, String name) {
        return new CatalogEntry("shop", name, collection, new BsonDocument(), List.of());
    }

    private ClusterTime next() {
        return new ClusterTime(++time);
    }
}
