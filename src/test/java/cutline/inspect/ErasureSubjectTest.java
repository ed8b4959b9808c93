package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.CopyReport;
import cutline.control.EarlierStores;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.PastRenames;
import cutline.control.PastRenames.Rename;
import cutline.control.Silence;
import cutline.past.Name;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.bson.BsonInt32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Before the store's first time, {@code db.customers} vanished in a gap in the log, and {@code db.c} turned up. */
class ErasureSubjectTest {
    private static final StoreAddress OTHER = new StoreAddress("offsite", "copy", "http://127.0.0.1:1");
    private static final UUID ORIGINAL = UUID.randomUUID();
    private static final ClusterTime VANISHED = ClusterTime.of(ModelGroup.START - 100, 0);
    private static final ClusterTime TURNED_UP = ClusterTime.of(ModelGroup.START - 50, 0);

    private final Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);

    @BeforeEach
    void backUp() {
        group.done("first", group.copy("first", 1));
        archive.ledger().update(ledger -> ledger.withFloor(group.now()));
        group.advance(10, 1);
        new PastRenames(control)
                .add(
                        ModelGroup.PLAIN,
                        List.of(
                                new Rename(ORIGINAL, "db.customers", "db.customers", VANISHED),
                                new Rename(group.snapshot().collection(), "db.c", "db.c", TURNED_UP)));
    }

    @Test
    void oneThatOnlyACopyHasIsInDoubtUntilItIsNamedToo() {
        control.copies().put(OTHER.describe(), new CopyReport(OTHER, VANISHED, VANISHED.previous()));
        assertThat(doubtfulNames()).containsExactly("db.customers");

        List<UUID> named = subject("customers").collections();
        assertThat(named).containsExactly(ORIGINAL);
        archive.erasures()
                .add(new Erasure(
                        List.of("db.customers"),
                        named,
                        List.of(Fields.of("_id", 1)),
                        ClusterTime.MIN,
                        group.now(),
                        Instant.EPOCH));

        assertThat(doubtfulNames()).isEmpty();
    }

    @Test
    void soIsOneThatAStoreThatWasLeftMayHave() {
        new EarlierStores(control).noteLeaving(OTHER);

        assertThat(doubtfulNames()).containsExactly("db.customers");
    }

    @Test
    void oneThatNoStoreHasIsNot() {
        control.copies().put(OTHER.describe(), new CopyReport(OTHER, group.now(), TURNED_UP));

        assertThat(doubtfulNames()).isEmpty();
        assertThatThrownBy(() -> subject("customers")).isInstanceOf(Refused.class);
    }

    private List<String> doubtfulNames() {
        return subject("c").doubtfulNames(List.of(new BsonInt32(1)), null);
    }

    private ErasureSubject subject(String collection) {
        return new ErasureSubject(archive::view, new Name("db", collection), control);
    }
}
