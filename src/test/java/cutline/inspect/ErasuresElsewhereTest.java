package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Erasure;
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

    private boolean isErased(String forgottenAs) {
        Erasure erasure = new Erasure(
                List.of(forgottenAs),
                List.of(LOADED, LATER),
                List.of(Fields.of("_id", 1)),
                ClusterTime.MIN,
                ClusterTime.MAX,
                Instant.EPOCH);
        ClusterAt past = ClusterAt.of(copy.view(), group.now());
        Erasure there = new ErasuresElsewhere(control, COPY, copy, past).translate(erasure);
        return !past.leavingOut(List.of(there))
                .leftOutOf(past.collection("db", "c").orElseThrow())
                .isEmpty();
    }
}
