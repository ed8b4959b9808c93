package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RememberingStoreTest {
    private final MemoryStore real = new MemoryStore();
    private final ObjectStore store = new RememberingStore(real);

    @Test
    void makesEachSmallReadOnce() {
        real.create("link", new byte[] {1, 2, 3});
        real.resetCounts();

        for (int view = 0; view < 3; view++) {
            assertThat(store.require("link")).containsExactly(1, 2, 3);
            assertThat(store.getRange("link", 1, 1)).containsExactly(2);
            store.require("link")[0] = 9;
        }

        assertThat(real.requests()).isEqualTo(2);
    }

    @Test
    void seesWhatOthersAddLater() {
        assertThat(store.get("link")).isEmpty();
        assertThat(store.list("")).isEmpty();

        real.create("link", new byte[] {1});

        assertThat(store.get("link")).isPresent();
        assertThat(store.list("")).hasSize(1);
    }

    /** Each change of the ledger deletes a spare copy. */
    @Test
    void aDeleteForgetsOnlyItsOwnObject() {
        real.create("link", new byte[] {1});
        real.create("spare", new byte[] {2});
        store.require("link");
        store.require("spare");

        store.delete("spare");
        real.resetCounts();

        assertThat(store.require("link")).containsExactly(1);
        assertThat(real.requests()).isZero();
        assertThat(store.get("spare")).isEmpty();
    }
}
