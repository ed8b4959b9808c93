package cutline.chain;

import cutline.base.Damaged;
import cutline.base.Fenced;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job's saved progress: numbered links, and numbered slots for the large objects that links commit.
 *
 * <p>Every write is create-if-absent. A successor appends a seal, so the old holder's next link meets it. The successor
 * then plugs each slot that was reserved and not committed, so the old holder's uploads are refused too.
 */
public final class Chain<S extends Record, E extends Record> {
    /** The token of the last seal, which no holder can pass. */
    public static final long CLOSED = Long.MAX_VALUE;

    public static final String LINKS = "/links/";
    public static final String SLOTS = "/slots/";

    static final int SLOTS_AHEAD = 8;
    static final int MOST_SLOTS_AHEAD = 128;
    private static final int LINKS_IN_A_PAGE = 256;
    private static final int SEALS_LOOKED_BACK = 3;
    private static final byte[] PLUG = new byte[0];
    private static final String UNREADABLE = "the holder of a damaged link";

    private final ObjectStore store;
    private final String folder;
    private final String slotPrefix;
    private final Sequence<Link<S, E>> links;
    private final Link<S, E> beforeFirst;
    private final @Nullable Recaps<S, E> recaps;

    public Chain(ObjectStore store, String folder, S initialState, Class<E> entryType) {
        this(store, folder, initialState, entryType, null);
    }

    /** With {@code brief}, which gives what {@link #recappedBetween} needs of a state, its writers add {@link Recaps}. */
    public Chain(
            ObjectStore store, String folder, S initialState, Class<E> entryType, @Nullable UnaryOperator<S> brief) {
        StoredForm<Link<S, E>> form = StoredForm.ofGeneric(Link.class, initialState.getClass(), entryType);
        this.recaps = brief == null ? null : new Recaps<>(form, brief);
        this.store = store;
        this.folder = folder;
        this.slotPrefix = folder + SLOTS;
        this.links = new Sequence<>(store, folder + "/links", form, false);
        this.beforeFirst = new Link<>(-1, 0, "", true, 0, 0, List.of(), initialState, List.of());
    }

    /**
     * The last link. An empty chain gives one with index -1 and the initial state. A damaged one reads as if it had
     * committed nothing, which a seal after it makes true; see {@link #requireSound}.
     */
    public Link<S, E> tail() {
        return links.last(this::asIfEmpty).map(Sequence.Numbered::value).orElse(beforeFirst);
    }

    /** For whoever merges or deletes by what {@code tail} says: the holder that wrote a damaged link may yet build on it. */
    public Link<S, E> requireSound(Link<S, E> tail) {
        if (isDamaged(tail)) {
            throw new Damaged(linkKey(tail.index()), "it is the newest link of its chain, and is damaged");
        }
        return tail;
    }

    /** Whether {@link #tail} made it up for a link that it could not read. */
    public static boolean isDamaged(Link<?, ?> tail) {
        return tail.holder().equals(UNREADABLE);
    }

    /** The slots that the damaged link may have reserved are skipped, and none is plugged, as a layer may name it. */
    private Optional<Link<S, E>> asIfEmpty(long index) {
        return readableLink(index - 1)
                .filter(before -> !before.seal()
                        || before.index() == 0
                        || readableLink(index - 2)
                                .filter(earlier -> leadsTo(earlier, before))
                                .isPresent())
                .map(before -> new Link<>(
                        index,
                        before.token(),
                        UNREADABLE,
                        true,
                        before.appends(),
                        before.nextSlot() + MOST_SLOTS_AHEAD,
                        List.of(),
                        before.state(),
                        List.of()));
    }

    /** The links from {@code from} up to and including {@code last}, which the caller has read. */
    public List<Link<S, E>> between(long from, Link<S, E> last) {
        List<Link<S, E>> found = new ArrayList<>(
                store.each(LongStream.range(from, last.index()).boxed().toList(), this::link));
        if (last.index() >= from) {
            found.add(last);
        }
        for (int i = 1; i < found.size(); i++) {
            if (!leadsTo(found.get(i - 1), found.get(i))) {
                throw new MissingObject(links.key(found.get(i).index() - 1));
            }
        }
        return found;
    }

    /** As {@link #between}, holding a few links at a time. */
    public void forEachBetween(long from, Link<S, E> last, Consumer<Link<S, E>> action) {
        long next = from;
        // Each page is read with the next one's first link, so that the check of neighbours misses no pair.
        for (; last.index() - next > LINKS_IN_A_PAGE; next += LINKS_IN_A_PAGE) {
            between(next, link(next + LINKS_IN_A_PAGE))
                    .subList(0, LINKS_IN_A_PAGE)
                    .forEach(action);
        }
        between(next, last).forEach(action);
    }

    /** As {@link #between}, but it leaves out the links that are missing or damaged, and keeps only what is {@code wanted} of each state. */
    public List<Link<S, E>> readableBetween(long from, Link<S, E> last, UnaryOperator<S> wanted) {
        return leadingTo(from, last, wanted, Map.of());
    }

    /** The same in far fewer requests. It does not notice that a link is unreadable if a {@linkplain Recaps recap} has it. */
    public List<Link<S, E>> recappedBetween(long from, Link<S, E> last) {
        Recaps<S, E> form = Objects.requireNonNull(recaps, "this chain has no recaps");
        Map<Long, Link<S, E>> known = new HashMap<>();
        store.each(
                        LongStream.range(from, last.index())
                                .filter(Recaps::isDueAt)
                                .boxed()
                                .toList(),
                        index -> readableLink(index).stream()
                                .flatMap(link -> Stream.concat(
                                        form.in(link, linkKey(index)).stream(), Stream.of(link.inBrief(form.brief()))))
                                .toList())
                .forEach(some -> some.forEach(link -> known.put(link.index(), link)));
        return leadingTo(from, last, form.brief(), known);
    }

    private List<Link<S, E>> leadingTo(
            long from, Link<S, E> last, UnaryOperator<S> wanted, Map<Long, Link<S, E>> known) {
        Deque<Link<S, E>> found = new ArrayDeque<>(last.index() >= from ? List.of(last) : List.of());
        store
                .each(
                        LongStream.range(from, last.index()).boxed().toList(),
                        index -> Optional.ofNullable(known.get(index))
                                .or(() -> readableLink(index).map(link -> link.inBrief(wanted))))
                .reversed()
                .stream()
                .flatMap(Optional::stream)
                .forEachOrdered(link -> {
                    Link<S, E> next = found.getFirst();
                    if (link.index() == next.index() - 1 ? leadsTo(link, next) : !link.seal()) {
                        found.addFirst(link);
                    }
                });
        return List.copyOf(found);
    }

    public Optional<Link<S, E>> readableLink(long index) {
        try {
            return Optional.of(links.require(index));
        } catch (Damaged | MissingObject unreadable) {
            return Optional.empty();
        }
    }

    /** A stale successor can leave its seal where a deleted link used to be. */
    public static boolean leadsTo(Link<?, ?> link, Link<?, ?> next) {
        return link.appends() == next.appends() - (next.seal() ? 0 : 1);
    }

    public Link<S, E> link(long index) {
        return links.require(index);
    }

    /** Shuts out every earlier holder. Throws {@link Fenced} if the chain has seen this token or a higher one. */
    public ChainWriter<S, E> takeOver(long token, String holder) {
        Link<S, E> seal = seal(token, holder, SLOTS_AHEAD);
        List<Long> reserved = seal.reserved();
        int inherited = reserved.size() - SLOTS_AHEAD;
        plug(reserved.subList(0, inherited));
        return new ChainWriter<>(this, seal, reserved.subList(inherited, reserved.size()));
    }

    /** Shuts out every holder, for ever. Anyone may call it, any number of times. */
    public void close() {
        plug(seal(CLOSED, "", 0).reserved());
    }

    /** Keeps every later holder off the slots before {@code slot}, which someone else may fill. No holder may be at work. */
    public void skipSlotsBefore(long slot) {
        for (Link<S, E> tail = tail(); tail.nextSlot() < slot; tail = tail()) {
            long index = tail.index() + 1;
            links.create(
                    index,
                    new Link<>(
                            index,
                            tail.token(),
                            "",
                            true,
                            tail.appends(),
                            slot,
                            tail.reserved(),
                            tail.state(),
                            List.of()));
        }
    }

    /**
     * Whether the place of {@code link}, which was read from this chain earlier, is shown to lie in the turn of the holder that
     * wrote it. If not, the chain may have been put back and gone another way. Seals show that long after the links around them
     * are deleted. A lower token alone shows nothing, as tokens go back with the cluster's disks.
     */
    public boolean hasTurnOf(Link<?, ?> link) {
        // Keys count down. More than one is read, as a stale seal may lie in between.
        List<Link<S, E>> earlier =
                store.listAfter(folder + LINKS, linkKey(link.index() + 1), SEALS_LOOKED_BACK).stream()
                        .flatMap(each -> readableLink(indexOf(each.key())).stream())
                        .toList();
        return earlier.stream().noneMatch(other -> other.token() > link.token())
                && earlier.stream().anyMatch(link::isInTurnOf);
    }

    /** The one field that can be read from a link of any chain. */
    public record LinkKind(boolean seal) {}

    /** One that cannot be read may be a seal, and so counts as one. */
    public static boolean isSeal(ObjectStore store, String linkKey) {
        try {
            return StoredForm.of(LinkKind.class).require(store, linkKey).seal();
        } catch (Damaged | MissingObject unreadable) {
            return true;
        }
    }

    public ObjectStore store() {
        return store;
    }

    public String folder() {
        return folder;
    }

    public String linkKey(long index) {
        return links.key(index);
    }

    public long indexOf(String linkKey) {
        return links.indexOf(linkKey);
    }

    /** The prefix of every slot's key. */
    public String slotPrefix() {
        return slotPrefix;
    }

    public String slotKey(long slot) {
        return slotPrefix + Sequence.padded(slot);
    }

    public long slotOf(String slotKey) {
        return Long.parseLong(slotKey.substring(slotPrefix.length()));
    }

    /** A bucket that was put back has lost the link before, and its writer must start again from what is there. */
    void append(Link<S, E> link) {
        String before = links.key(link.index() - 1);
        if (isGone(before)) {
            Link<S, E> tail = tail();
            throw tail.index() >= link.index() ? fencedBy(tail) : wentBack(before);
        }
        if (!links.create(link.index(), link)) {
            throw fencedBy(tail());
        }
        // Retention keeps the link before a tail. So the bucket went back under this write, which would hide the hole.
        if (isGone(before) && store.list(before, 1).isEmpty()) {
            takeBack(link, before);
        }
    }

    /** A bucket that went back only a little still has the link before {@code link}, and may have lost what that one names. */
    void requireUploads(Link<S, E> link, Collection<String> uploads) {
        firstLost(uploads).ifPresent(lost -> takeBack(link, lost));
    }

    /** The same before the link that follows {@code newest}, as its writer may not live to take it back. A successor fences it anyway. */
    void requireUploadsAfter(Link<S, E> newest, Collection<String> uploads) {
        Optional<String> lost = firstLost(uploads);
        if (lost.isPresent() && tail().index() <= newest.index()) {
            throw wentBack(lost.get());
        }
    }

    private Optional<String> firstLost(Collection<String> uploads) {
        return store.each(uploads, this::ifLost).stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** A listing alone may be behind. */
    private Optional<String> ifLost(String upload) {
        return store.list(upload, 1).isEmpty() && store.get(upload).isEmpty() ? Optional.of(upload) : Optional.empty();
    }

    /** Too late if a successor has built on it. */
    private void takeBack(Link<S, E> link, String lost) {
        if (tail().index() == link.index()) {
            store.delete(links.key(link.index()));
            throw wentBack(lost);
        }
    }

    private boolean isGone(String link) {
        return store.get(link).isEmpty();
    }

    public static IllegalStateException wentBack(String lost) {
        return new IllegalStateException("the store has gone back to an earlier state: " + lost + " is gone");
    }

    Optional<Recaps<S, E>> recaps() {
        return Optional.ofNullable(recaps);
    }

    void fill(long slot, byte[] bytes) {
        if (!store.create(slotKey(slot), bytes)) {
            throw fencedBy(tail());
        }
    }

    /** A seal counts only once it is seen to be the tail: it may have landed where a deleted link used to be. */
    private Link<S, E> seal(long token, String holder, int slots) {
        while (true) {
            Link<S, E> tail = tail();
            if (tail.seal() && tail.token() == token && tail.holder().equals(holder)) {
                return tail;
            }
            if (tail.token() >= token) {
                throw fencedBy(tail);
            }
            long nextSlot = tail.nextSlot() + slots;
            List<Long> reserved = new ArrayList<>(tail.reserved());
            LongStream.range(tail.nextSlot(), nextSlot).forEach(reserved::add);
            long index = tail.index() + 1;
            Link<S, E> seal =
                    new Link<>(index, token, holder, true, tail.appends(), nextSlot, reserved, tail.state(), List.of());
            links.create(index, seal);
        }
    }

    /** An upload that beat its plug can never be committed, so its bytes go at once. */
    private void plug(List<Long> slots) {
        store.each(slots, slot -> {
            String key = slotKey(slot);
            while (!store.putIfAbsent(key, PLUG) && !isPlugged(key)) {
                store.delete(key);
            }
            return key;
        });
    }

    private boolean isPlugged(String key) {
        Optional<ObjectStore.Listed> held = store.list(key, 1).stream().findFirst();
        return held.isPresent() && held.get().size() == 0;
    }

    private static Fenced fencedBy(Link<?, ?> link) {
        String why = link.token() == CLOSED
                ? "the job has ended"
                : link.holder() + " has taken over with token " + link.token();
        return new Fenced("the store refused this holder: " + why, link.token());
    }
}
