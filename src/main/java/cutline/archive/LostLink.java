package cutline.archive;

import cutline.base.Damaged;
import cutline.chain.Chain;
import cutline.chain.Link;
import cutline.run.RunRef;
import cutline.run.StoredRun;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A link of a log that could not be read, as its {@linkplain RunRef#unreadIn stand-in} names it. That is never final: the link
 * may be readable again, and the links on either side of it tell which slots it committed.
 */
public final class LostLink {
    private final ObjectStore store;
    private final RunRef standIn;
    private final Chain<LogState, RunRef> log;
    private final long index;

    public LostLink(ObjectStore store, RunRef standIn) {
        String key = standIn.object();
        this.store = store;
        this.standIn = standIn;
        this.log = new Chain<>(store, key.substring(0, key.lastIndexOf(Chain.LINKS)), LogState.EMPTY, RunRef.class);
        this.index = log.indexOf(key);
    }

    /** {@code listed}, with each such stand-in replaced where it can be. */
    static List<RunRef> resolve(ObjectStore store, List<RunRef> listed) {
        List<RunRef> unread = listed.stream().filter(RunRef::isUnread).toList();
        if (unread.isEmpty()) {
            return listed;
        }
        return Stream.concat(
                        listed.stream().filter(run -> !run.isUnread()),
                        store.each(unread, standIn -> new LostLink(store, standIn).runs()).stream()
                                .flatMap(List::stream))
                .toList();
    }

    /** The runs that it committed, or the stand-in while there is no telling. */
    private List<RunRef> runs() {
        Optional<Link<LogState, RunRef>> next = log.readableLink(index + 1);
        return log.readableLink(index)
                .filter(link -> next.map(after -> Chain.leadsTo(link, after)).orElse(!link.seal()))
                .map(Link::entries)
                .or(() -> next.flatMap(after -> log.readableLink(index - 1).flatMap(before -> between(before, after))))
                .orElse(List.of(standIn));
    }

    /** Which of the log's objects {@link #runs} may need, now or once more of them can be read. */
    public Predicate<String> mayNeed(Predicate<String> exists) {
        List<String> links = List.of(log.linkKey(index - 1), log.linkKey(index), log.linkKey(index + 1));
        List<RunRef> runs = runs();
        if (!runs.contains(standIn)) {
            List<String> slots = runs.stream().map(RunRef::object).toList();
            return key -> links.contains(key) || slots.contains(key);
        }
        // With no next link at all, that one has a stand-in of its own, or release 0.1.0 has swept here.
        String end = log.readableLink(index + 1)
                .map(next -> log.slotKey(next.nextSlot()))
                .orElse(log.slotPrefix() + (exists.test(links.getLast()) ? Character.MAX_VALUE : ""));
        return key -> links.contains(key) || (key.startsWith(log.slotPrefix()) && key.compareTo(end) < 0);
    }

    /** A slot stays reserved until a link commits it, or a successor plugs it. */
    private Optional<List<RunRef>> between(Link<LogState, RunRef> before, Link<LogState, RunRef> after) {
        // Each link counts the bytes of all slices so far, so no run can be missing or extra.
        long expected = after.state().storedBytes()
                - RunRef.storedBytes(after.entries())
                - before.state().storedBytes();
        if (expected == 0 && Chain.leadsTo(before, after)) {
            return Optional.of(List.of());
        }
        List<String> stillOpen = Stream.concat(
                        after.reserved().stream().map(log::slotKey),
                        after.entries().stream().map(RunRef::object))
                .toList();
        List<RunRef> runs = new ArrayList<>();
        try {
            before.reserved().stream()
                    .map(log::slotKey)
                    .filter(slot -> !stillOpen.contains(slot))
                    .forEach(slot -> store.reread(() -> runIn(slot)).ifPresent(runs::add));
        } catch (Damaged | MissingObject lostToo) {
            return Optional.empty();
        }
        return RunRef.storedBytes(runs) == expected ? Optional.of(runs) : Optional.empty();
    }

    private Optional<RunRef> runIn(String slot) {
        byte[] bytes = store.require(slot);
        return bytes.length == 0
                ? Optional.empty()
                : Optional.of(StoredRun.of(slot, bytes).ref());
    }
}
