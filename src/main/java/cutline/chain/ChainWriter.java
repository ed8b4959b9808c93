package cutline.chain;

import cutline.base.Fenced;
import cutline.run.RunBytes;
import cutline.run.RunRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.bson.BsonBinary;

/**
 * One holder's turn on a chain. Uploads run side by side, and commits one at a time. Every method that writes throws
 * {@link Fenced} once there is a successor. After any other exception, give up the turn: the write may have happened.
 */
public final class ChainWriter<S extends Record, E extends Record> {
    private static final int GROWTH = 4;

    private final Chain<S, E> chain;
    private final Queue<Long> unusedSlots;
    private final List<BsonBinary> sinceRecap = new ArrayList<>();
    private volatile Link<S, E> tail;
    private List<Long> reserved;
    private int mostSlotsAhead = Chain.SLOTS_AHEAD;
    private int slotsAhead = Chain.SLOTS_AHEAD;
    private volatile boolean ranOut;

    ChainWriter(Chain<S, E> chain, Link<S, E> seal, List<Long> slots) {
        this.chain = chain;
        this.tail = seal;
        this.unusedSlots = new ConcurrentLinkedQueue<>(slots);
        this.reserved = slots;
    }

    public Link<S, E> tail() {
        return tail;
    }

    public S state() {
        return tail().state();
    }

    /** For a holder with many uploads at once: its next link reserves more slots, and so does each after it has run out. A successor has to plug them. */
    public synchronized void reserveByDemand() {
        mostSlotsAhead = Chain.MOST_SLOTS_AHEAD;
        slotsAhead = Math.max(slotsAhead, GROWTH * Chain.SLOTS_AHEAD);
    }

    /** Uploads to a fresh slot and returns its key. The object counts for nothing until it is committed. */
    public String put(byte[] bytes) {
        long slot = takeSlot();
        chain.fill(slot, bytes);
        return chain.slotKey(slot);
    }

    public RunRef put(RunBytes run) {
        return run.storedAs().apply(put(run.bytes()));
    }

    /** Appends a link. {@code objects} are keys from {@link #put}; a successor keeps them, and discards any others. */
    public synchronized void commit(S state, List<E> entries, Collection<String> objects) {
        if (ranOut) {
            ranOut = false;
            slotsAhead = Math.min(mostSlotsAhead, GROWTH * slotsAhead);
        }
        append(state, entries, objects, slotsAhead - unusedSlots.size());
    }

    /** As {@link #commit}, for a link that lets other objects go. It stands only if {@code objects} are still stored afterwards. */
    public synchronized void commitChecked(S state, Collection<String> objects) {
        chain.requireUploadsAfter(tail, objects);
        commit(state, List.of(), objects);
        chain.requireUploads(tail, objects);
    }

    /** As {@link #commit}, and gives up the slots that it never sent anything to, so that nobody has to plug them. */
    public synchronized void commitLast(S state, List<E> entries, Collection<String> objects) {
        reserved = reserved.stream().filter(slot -> !unusedSlots.contains(slot)).toList();
        unusedSlots.clear();
        append(state, entries, objects, 0);
    }

    private void append(S state, List<E> entries, Collection<String> objects, int slotsToReserve) {
        long nextSlot = tail.nextSlot() + slotsToReserve;
        List<Long> fresh = LongStream.range(tail.nextSlot(), nextSlot).boxed().toList();
        List<Long> open = new ArrayList<>(reserved);
        Set<String> kept = Set.copyOf(objects);
        open.removeIf(slot -> kept.contains(chain.slotKey(slot)));
        open.addAll(fresh);
        Link<S, E> link = new Link<>(
                tail.index() + 1,
                tail.token(),
                tail.holder(),
                false,
                tail.appends() + 1,
                nextSlot,
                open,
                state,
                entries,
                Recaps.isDueAt(tail.index() + 1) ? Recaps.ifSmall(sinceRecap) : null);
        chain.append(link);
        if (Recaps.isDueAt(link.index())) {
            sinceRecap.clear();
        } else {
            chain.recaps().ifPresent(recaps -> sinceRecap.add(recaps.of(link)));
        }
        tail = link;
        reserved = open;
        unusedSlots.addAll(fresh);
    }

    /** It waits for a link that is on its way only if no slot is left. */
    private long takeSlot() {
        Long slot = unusedSlots.poll();
        while (slot == null) {
            ranOut = true;
            reserveIfNoneLeft();
            slot = unusedSlots.poll();
        }
        return slot;
    }

    private synchronized void reserveIfNoneLeft() {
        if (unusedSlots.isEmpty()) {
            commit(tail.state(), List.of(), List.of());
        }
    }
}
