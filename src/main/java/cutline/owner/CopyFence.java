package cutline.owner;

import com.google.common.collect.Maps;
import cutline.archive.Archive;
import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.store.ObjectStore;
import cutline.store.ObjectStore.Listed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * Decides between the runs of {@code copy} that write to a store, and a cluster that moves to it. A run {@linkplain #claim claims}
 * the slots that it may fill, and {@linkplain #publish publishes} all else in one step. The cluster refuses both from then on,
 * finishes the last publication, and passes over the claimed slots. So a paused run is left with writes that have been made
 * already, and with keys that the agents never use.
 */
public final class CopyFence {
    /** Holds what is a copy's own, and not its source's. */
    public static final String FOLDER = "copy/";

    /** Not a top-level folder of versions, which {@code copy} would take along to a copy of this store. */
    private static final String VERSIONS = FOLDER + "fence";

    private static final String PAGES = FOLDER + "publications/";
    private static final StoredForm<Publication> PAGE = StoredForm.of(Publication.class);
    /** Claims are rounded up to this, so that few runs have to make one. */
    private static final long SLOTS_IN_A_CLAIM = 10_000;

    private static final State UNUSED = new State(Phase.OPEN, "", 0, Map.of());

    private final ObjectStore store;
    private final Sequence<State> versions;

    public enum Phase {
        OPEN,
        /** Runs are refused, and the agents may not write yet. */
        CLOSING,
        CLOSED
    }

    /**
     * @param publication the id of the last one, or empty
     * @param claimed for each chain's folder, the first slot that no run may fill
     */
    public record State(Phase phase, String publication, int pages, Map<String, Long> claimed) {
        private State in(Phase next) {
            return new State(next, publication, pages, claimed);
        }

        private State requireOpen() {
            if (phase != Phase.OPEN) {
                throw new Refused(
                        "a cluster has moved to this copy, so it is a store of its own now. Copy to a new prefix");
            }
            return this;
        }
    }

    public CopyFence(ObjectStore store) {
        this.store = store;
        this.versions = new Sequence<>(store, VERSIONS, StoredForm.of(State.class));
    }

    /** Whether {@code copy} has written here, and no cluster has moved in yet. */
    public boolean isCopy() {
        return versions.last()
                .filter(last -> last.value().phase() != Phase.CLOSED)
                .isPresent();
    }

    /** For a reader that is about to write: what it reads afterwards is no half of a run. */
    public void finishLastRun() {
        finish(read());
    }

    /** Starts a pass of a run. Read the copy afterwards, and give the result to {@link #publish}. */
    public State begin() {
        State state = read().requireOpen();
        finish(state).ifPresent(CopyFence::refuseAt);
        return state;
    }

    /** Comes before any upload to a chain that agents would go on with. It takes each chain's folder, and a slot after all of those. */
    public void claim(Map<String, Long> nextSlots) {
        update(state -> {
            Map<String, Long> claimed = new HashMap<>(state.requireOpen().claimed());
            nextSlots.forEach((chain, next) ->
                    claimed.merge(chain, Math.ceilDiv(next, SLOTS_IN_A_CLAIM) * SLOTS_IN_A_CLAIM, Math::max));
            return new State(state.phase(), state.publication(), state.pages(), claimed);
        });
    }

    /**
     * False if another run has published since {@code began}, in which case the pass must be repeated.
     *
     * @param finished the chains that nobody writes to once this is published
     */
    public boolean publish(State began, Publication publication, Set<String> finished) {
        List<Listed> outdated = store.list(PAGES);
        String id = UUID.randomUUID().toString();
        List<Publication> pages = publication.pages();
        for (int page = 0; page < pages.size(); page++) {
            store.putIfAbsent(pageKey(id, page), PAGE.encode(pages.get(page)));
        }
        State decided = update(state -> state.requireOpen().publication().equals(began.publication())
                ? new State(
                        state.phase(),
                        id,
                        pages.size(),
                        Maps.filterKeys(state.claimed(), chain -> !finished.contains(chain)))
                : state);
        if (!decided.publication().equals(id)) {
            return false;
        }
        apply(decided, publication).ifPresent(CopyFence::refuseAt);
        // Their runs began from an earlier publication, and so can no longer make theirs.
        outdated.forEach(page -> store.delete(page.key()));
        return true;
    }

    /** Shuts out every run, for ever. It must return before a cluster writes here, and anyone may call it any number of times. */
    public void takeOver() {
        if (!isCopy()) {
            return;
        }
        State closing = update(state -> state.phase() == Phase.OPEN ? state.in(Phase.CLOSING) : state);
        finish(closing);
        store.each(closing.claimed().entrySet(), claim -> {
            new Archive(store).chainIn(claim.getKey()).skipSlotsBefore(claim.getValue());
            return claim;
        });
        update(_ -> new State(Phase.CLOSED, "", 0, Map.of()));
    }

    public static Refused diverged(String key) {
        return new Refused(
                "the copy's " + key + " is not from this store's history. The copy is another store's, or has"
                        + " been written to, or this store has been wiped or put back. Copy to a new prefix");
    }

    private static void refuseAt(String key) {
        throw diverged(key);
    }

    /** A page is deleted only after the last write, so with one gone there is nothing left to do. */
    private Optional<String> finish(State state) {
        List<Publication.Write> writes = new ArrayList<>();
        for (int page = 0; page < state.pages(); page++) {
            Optional<Publication> stored = readPage(pageKey(state.publication(), page));
            if (stored.isEmpty()) {
                return Optional.empty();
            }
            writes.addAll(stored.get().writes());
        }
        return apply(state, new Publication(writes));
    }

    /** A damaged one must not keep a cluster from its last store. */
    private Optional<Publication> readPage(String key) {
        try {
            return PAGE.get(store, key);
        } catch (Damaged unreadable) {
            return Optional.empty();
        }
    }

    private Optional<String> apply(State state, Publication publication) {
        Optional<String> taken = publication.applyTo(store);
        for (int page = 0; page < state.pages() && taken.isEmpty(); page++) {
            store.delete(pageKey(state.publication(), page));
        }
        return taken;
    }

    private State read() {
        return versions.last().map(Sequence.Numbered::value).orElse(UNUSED);
    }

    /** Old versions are deleted, so a new one may land in their place. It counts only once the last one shows the change. */
    private State update(UnaryOperator<State> change) {
        while (true) {
            Optional<Sequence.Numbered<State>> last = versions.last();
            State before = last.map(Sequence.Numbered::value).orElse(UNUSED);
            State after = change.apply(before);
            if (after.equals(before)) {
                return after;
            }
            if (versions.create(last.map(version -> version.index() + 1).orElse(0L), after)) {
                last.ifPresent(version -> store.delete(versions.key(version.index())));
            }
        }
    }

    private static String pageKey(String publication, int page) {
        return PAGES + publication + "." + page;
    }
}
