package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.archive.KeptBackup;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.EarlierStores;
import cutline.control.Lease;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Origin;
import cutline.control.Origins;
import cutline.control.PastRenames;
import cutline.control.PastRenames.Rename;
import cutline.control.Silence;
import cutline.past.ClusterAt;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy of a store has {@code db.c} under a UUID that no erasure names. */
class ErasuresElsewhereTest {
    private static final StoreAddress FIRST = new StoreAddress("backups", "first", "http://127.0.0.1:1");
    private static final StoreAddress COPY = new StoreAddress("offsite", "copy", "http://127.0.0.1:1");
    private static final UUID LATER = UUID.randomUUID();
    private static final UUID LOADED = UUID.randomUUID();

    private final Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
    private final Archive copy = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(copy, ModelGroup.PLAIN, new Random(1), 10);

    @BeforeEach
    void backUp() {
        group.done("first", group.copy("first", 1));
        group.advance(10, 1);
        new Origins(control).add(FIRST, List.of(new Origin("db.c", LOADED, LATER, false)));
    }

    @Test
    void aStrangersNamesDoNotCount() {
        assertThat(isErased("db.c")).isFalse();
    }

    @Test
    void thoseOfTheClusterThatItWasLoadedFromDoWhateverItIsNamedNow() {
        new EarlierStores(control).noteReading(FIRST, ModelGroup.PLAIN);

        assertThat(isErased("db.c")).isTrue();
        assertThat(isErased("db.renamed")).isTrue();
    }

    @Test
    void andSoDoTheClustersOwn() {
        control.leases().claim(Lease.LOG, ModelGroup.PLAIN, "host", "run");

        assertThat(isErased("db.c")).isTrue();
    }

    @Test
    void aReshardAndARenameThatNoLogShowsAreFollowedInAStoreThatWasLeft() {
        control.leases().claim(Lease.LOG, ModelGroup.PLAIN, "host", "run");
        UUID resharded = reshardAndRename(control);

        assertThat(isErased("db.renamed", List.of(resharded), ClusterTime.MAX)).isTrue();
    }

    @Test
    void andInThatOfALostCluster() {
        Control lost = new Control(new MemoryTable(new ManualClock()), new Silence());
        UUID resharded = reshardAndRename(lost);
        KeptBackup monthly = new KeptBackup(copy.outcome("first").orElseThrow(), List.of(), List.of());
        copy.keptBackups().update(list -> list.choosing(monthly));
        Ancestry.of(lost).storeIn(copy);
        Ancestry.of(new Control(new MemoryTable(new ManualClock()), new Silence()))
                .storeIn(copy);
        UUID loaded = UUID.randomUUID();
        new Origins(control).add(COPY, List.of(new Origin("db.renamed", loaded, resharded, false)));

        assertThat(isErased("db.renamed", List.of(loaded, resharded), ClusterTime.MAX))
                .isTrue();
    }

    @Test
    void aCollectionThatTookTheNameAfterTheErasureIsAnother() {
        control.leases().claim(Lease.LOG, ModelGroup.PLAIN, "host", "run");
        reshardAndRename(control);

        assertThat(isErased("db.renamed", List.of(UUID.randomUUID()), group.now()))
                .isFalse();
    }

    @Test
    void aNamesEarlierUserWhoseDropIsOnRecordIsAnother() {
        control.leases().claim(Lease.LOG, ModelGroup.PLAIN, "host", "run");
        UUID next = UUID.randomUUID();
        long end = group.now().seconds();
        new PastRenames(control)
                .add(
                        ModelGroup.PLAIN,
                        List.of(
                                new Rename(group.snapshot().collection(), null, null, ClusterTime.of(end + 1, 1)),
                                new Rename(next, null, "db.c", ClusterTime.of(end + 2, 1)),
                                new Rename(next, "db.c", "db.renamed", ClusterTime.of(end + 3, 1))));

        assertThat(isErased("db.renamed", List.of(next), ClusterTime.MAX)).isFalse();
    }

    /** After the end of the stored log. Returns the new UUID. */
    private UUID reshardAndRename(Control cluster) {
        UUID original = group.snapshot().collection();
        UUID resharded = UUID.randomUUID();
        long end = group.now().seconds();
        new PastRenames(cluster)
                .add(
                        ModelGroup.PLAIN,
                        List.of(
                                new Rename(
                                        resharded,
                                        null,
                                        "db.system.resharding." + original,
                                        ClusterTime.of(end + 1, 1)),
                                new Rename(original, null, null, ClusterTime.of(end + 2, 1)),
                                new Rename(resharded, "db.c", "db.renamed", ClusterTime.of(end + 3, 1))));
        return resharded;
    }

    private boolean isErased(String forgottenAs) {
        return isErased(forgottenAs, List.of(LOADED, LATER), ClusterTime.MAX);
    }

    private boolean isErased(String forgottenAs, List<UUID> collections, ClusterTime through) {
        Erasure erasure = new Erasure(
                List.of(forgottenAs),
                collections,
                List.of(Fields.of("_id", 1)),
                ClusterTime.MIN,
                through,
                Instant.EPOCH);
        ClusterAt past = ClusterAt.of(copy.view(), group.now());
        Erasure there = new ErasuresElsewhere(control, COPY, copy, past).translate(erasure);
        return !past.leavingOut(List.of(there))
                .leftOutOf(past.collection("db", "c").orElseThrow())
                .isEmpty();
    }
}
