package cutline.agent;

import cutline.base.Clock;
import cutline.control.AgentFault;
import cutline.control.Control;
import cutline.control.LiveAgents;
import cutline.owner.FolderProof;
import cutline.owner.SameStore;
import cutline.owner.StoreIds;
import cutline.store.ObjectStore;
import cutline.store.Scheme;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What one agent knows of whether the cluster's address leads it to the same store as its peers. One thread looks, and any may ask. */
final class StoreWitness {
    private static final Duration WHILE_IN_DOUBT = Duration.ofSeconds(1);
    private static final Duration ONCE_PROVEN = Duration.ofMinutes(1);

    private final Control control;
    private final StoreAddress address;
    private final ObjectStore store;
    private final String host;
    private final Clock clock;
    private final FolderProof folder;
    private final FolderProof.Memory memory;
    private volatile boolean hasMatched;
    private volatile boolean isOther;
    private @Nullable UUID seenSettings;
    private Duration lookedAt = Duration.ZERO;

    StoreWitness(
            Control control,
            StoreAddress address,
            ObjectStore store,
            String host,
            FolderProof.Memory memory,
            Clock clock) {
        this.control = control;
        this.address = address;
        this.store = store;
        this.host = host;
        this.memory = memory;
        this.clock = clock;
        this.folder = new FolderProof(control, address, store);
    }

    /** Present once it is known to be another store. */
    Optional<AgentFault> fault() {
        return isOther
                ? Optional.of(new AgentFault(AgentFault.Kind.OTHER_STORE, SameStore.describeOther(address)))
                : Optional.empty();
    }

    /** As much as reading can show. A full folder, in which nobody can vote, must still be restored from. */
    boolean matches() {
        return hasMatched && !isOther;
    }

    /** Present while too few agents are running to prove the folder. */
    Optional<String> doubt() {
        return folder.lacksWitnesses()
                ? Optional.of(
                        "it takes no work, as too few agents are running to show that " + address + " is the cluster's"
                                + " folder and no copy. Start the others, or run 'cutline init --take-over' if it is that folder")
                : Optional.empty();
    }

    boolean isProven() {
        return matches() && folder.isProven();
    }

    /** It only reads the store. {@code settings} is the version of that row, which every {@code init} changes. */
    void lookIfDue(UUID settings) {
        if (settings.equals(seenSettings)
                && clock.since(lookedAt).compareTo(isProven() ? ONCE_PROVEN : WHILE_IN_DOUBT) < 0) {
            return;
        }
        boolean same = address.scheme() == Scheme.FILE ? folder.holds() : hasId();
        isOther = !same;
        if (same) {
            hasMatched = true;
        }
        seenSettings = settings;
        lookedAt = clock.uptime();
    }

    /** It writes to a folder, so it is only for one that holds this cluster's history. */
    void vote() {
        folder.vote(host, memory);
    }

    private boolean hasId() {
        StoreIds ids = new StoreIds(control);
        if (ids.matches(address, store)) {
            return true;
        }
        boolean wasEmptied = hasMatched && StoreIds.in(store).isEmpty() && !mayAPeerHaveIt();
        // Agents that all started with the wrong Azure account would agree too.
        boolean wasReplaced = wasEmptied || ((hasMatched || address.scheme() != Scheme.AZURE) && doAllAgentsMissIt());
        if (wasReplaced) {
            ids.adopt(address, store);
        }
        return wasReplaced;
    }

    /** Only this host's way may have come to lead elsewhere. */
    private boolean mayAPeerHaveIt() {
        return LiveAgents.of(control).all().stream()
                .anyMatch(
                        agent -> !agent.host().equals(host) && agent.abilities().fault() == null);
    }

    private boolean doAllAgentsMissIt() {
        return isOther
                && LiveAgents.of(control).all().stream()
                        .allMatch(agent -> agent.abilities()
                                .hasFault(AgentFault.Kind.OTHER_STORE, SameStore.describeOther(address)::equals));
    }
}
