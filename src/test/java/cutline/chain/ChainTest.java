package cutline.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Damaged;
import cutline.base.Fenced;
import cutline.store.MemoryStore;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

public class ChainTest {
    public record Count(int value) {}

    public record Kept(String object) {}

    private static final byte[] CHUNK = {1, 2, 3};

    private final MemoryStore store = new MemoryStore();
    private final Chain<Count, Kept> chain = new Chain<>(store, "job", new Count(0), Kept.class);

    @Test
    void aSuccessorKeepsWhatWasCommittedAndNothingElse() {
        ChainWriter<Count, Kept> old = chain.takeOver(1, "a");
        String kept = commitChunk(old);
        String uncommitted = old.put(CHUNK);

        ChainWriter<Count, Kept> successor = chain.takeOver(2, "b");

        assertThat(successor.state()).isEqualTo(new Count(1));
        assertThat(chain.between(0, successor.tail())).flatMap(Link::entries).containsExactly(new Kept(kept));
        assertThat(store.require(kept)).isEqualTo(CHUNK);
        assertThat(store.require(uncommitted)).isEmpty();
    }

    @Test
    void theStoreRefusesAStaleHoldersChunksAndLinks() {
        ChainWriter<Count, Kept> old = chain.takeOver(1, "a");
        chain.takeOver(2, "b");
        List<ObjectStore.Listed> before = store.list("");

        for (int i = 0; i < 2 * Chain.SLOTS_AHEAD; i++) {
            assertThatThrownBy(() -> old.put(CHUNK)).isInstanceOf(Fenced.class);
        }
        assertThatThrownBy(() -> old.commit(new Count(9), List.of(), List.of()))
                .isInstanceOf(Fenced.class)
                .hasMessageContaining("b has taken over with token 2");
        assertThat(store.list("")).isEqualTo(before);
    }

    @Test
    void aTokenMustBeAboveTheTails() {
        chain.takeOver(2, "b");

        assertThatThrownBy(() -> chain.takeOver(1, "a")).isInstanceOf(Fenced.class);
        assertThatThrownBy(() -> chain.takeOver(2, "c")).isInstanceOf(Fenced.class);
    }

    @Test
    void aClosedChainTakesNoHolder() {
        ChainWriter<Count, Kept> holder = chain.takeOver(1, "a");
        chain.close();
        chain.close();

        assertThatThrownBy(() -> holder.put(CHUNK)).hasMessageContaining("the job has ended");
        assertThatThrownBy(() -> chain.takeOver(7, "b")).isInstanceOf(Fenced.class);
    }

    @Test
    void aFinishedHolderLeavesOnlyItsUncommittedUploadsToPlug() {
        ChainWriter<Count, Kept> holder = chain.takeOver(1, "a");
        String uncommitted = holder.put(CHUNK);
        String kept = holder.put(CHUNK);
        holder.commitLast(new Count(1), List.of(new Kept(kept)), List.of(kept));
        chain.close();

        assertThatThrownBy(() -> holder.put(CHUNK)).hasMessageContaining("the job has ended");
        assertThat(store.list(chain.slotPrefix()))
                .containsExactly(new ObjectStore.Listed(uncommitted, 0), new ObjectStore.Listed(kept, CHUNK.length));
    }

    @Test
    void uploadsReserveMoreSlotsAsTheyGo() {
        ChainWriter<Count, Kept> holder = chain.takeOver(1, "a");
        for (int i = 0; i < 3 * Chain.SLOTS_AHEAD; i++) {
            holder.put(CHUNK);
        }
        chain.close();

        assertThat(store.list(chain.slotPrefix()))
                .hasSizeGreaterThanOrEqualTo(3 * Chain.SLOTS_AHEAD)
                .allMatch(slot -> slot.size() == 0);
    }

    @Test
    void deletingLinksLeavesTheSealsThatFenceOldHolders() {
        ChainWriter<Count, Kept> old = chain.takeOver(1, "a");
        commitChunk(old);
        ChainWriter<Count, Kept> successor = chain.takeOver(2, "b");
        commitChunk(successor);
        commitChunk(successor);

        LongStream.range(0, successor.tail().index())
                .mapToObj(chain::linkKey)
                .filter(key -> !Chain.isSeal(store, key))
                .forEach(store::delete);

        assertThat(store.list("job/links/")).hasSize(3);
        assertThatThrownBy(() -> old.commit(new Count(9), List.of(), List.of())).isInstanceOf(Fenced.class);
        assertThatThrownBy(() -> chain.between(0, chain.tail())).isInstanceOf(MissingObject.class);
    }

    @Test
    void aStaleSealDoesNotHideADeletedLink() {
        ChainWriter<Count, Kept> holder = chain.takeOver(1, "a");
        commitChunk(holder);
        Link<Count, Kept> seen = holder.tail();
        commitChunk(holder);
        commitChunk(holder);
        store.delete(chain.linkKey(2));
        Link<Count, Kept> stale =
                new Link<>(2, 2, "b", true, seen.appends(), seen.nextSlot(), seen.reserved(), seen.state(), List.of());
        store.putIfAbsent(
                chain.linkKey(2),
                StoredForm.ofGeneric(Link.class, Count.class, Kept.class).encode(stale));

        assertThatThrownBy(() -> chain.between(0, chain.tail())).isInstanceOf(MissingObject.class);
        assertThat(chain.readableBetween(0, chain.tail(), state -> state))
                .map(Link::index)
                .containsExactly(0L, 1L, 3L);
    }

    @Test
    void aLinkThatLandsInABucketThatHasJustBeenPutBackLeavesNoHole() {
        List<String> toLose = new ArrayList<>();
        MemoryStore bucket = new MemoryStore() {
            @Override
            public synchronized boolean putIfAbsent(String key, byte[] bytes) {
                toLose.forEach(this::delete);
                toLose.clear();
                return super.putIfAbsent(key, bytes);
            }
        };
        Chain<Count, Kept> log = new Chain<>(bucket, "job", new Count(0), Kept.class);
        ChainWriter<Count, Kept> holder = log.takeOver(1, "a");
        holder.commit(new Count(1), List.of(), List.of());
        holder.commit(new Count(2), List.of(), List.of());
        toLose.add(log.linkKey(holder.tail().index()));

        assertThatThrownBy(() -> holder.commit(new Count(3), List.of(), List.of()))
                .hasMessageContaining("gone back");

        assertThat(log.takeOver(2, "b").state())
                .as("the successor starts from what the bucket has")
                .isEqualTo(new Count(1));
    }

    @Test
    void aHolderWritesNothingToABucketThatHasBeenPutBack() {
        List<String> written = new ArrayList<>();
        MemoryStore bucket = new MemoryStore() {
            @Override
            public synchronized boolean putIfAbsent(String key, byte[] bytes) {
                written.add(key);
                return super.putIfAbsent(key, bytes);
            }
        };
        Chain<Count, Kept> log = new Chain<>(bucket, "job", new Count(0), Kept.class);
        ChainWriter<Count, Kept> holder = log.takeOver(1, "a");
        holder.commit(new Count(1), List.of(), List.of());
        bucket.delete(log.linkKey(holder.tail().index()));
        written.clear();

        assertThatThrownBy(() -> holder.commit(new Count(2), List.of(), List.of()))
                .hasMessageContaining("gone back");

        assertThat(written).as("links that it might die before removing").isEmpty();
    }

    @Test
    void aChangedByteOrAnUnknownVersionIsRefused() {
        StoredForm<Count> form = StoredForm.of(Count.class);
        byte[] good = form.encode(new Count(5));
        assertThat(form.decode("k", good)).isEqualTo(new Count(5));

        for (int i = 0; i < good.length; i++) {
            byte[] bad = good.clone();
            bad[i] ^= 2;
            assertThatThrownBy(() -> form.decode("k", bad))
                    .isInstanceOf(Damaged.class)
                    .hasMessageContaining(i == 7 ? "format version 3 is unknown" : "cannot read stored object k");
        }
    }

    private static String commitChunk(ChainWriter<Count, Kept> writer) {
        String object = writer.put(CHUNK);
        writer.commit(new Count(writer.state().value() + 1), List.of(new Kept(object)), List.of(object));
        return object;
    }
}
