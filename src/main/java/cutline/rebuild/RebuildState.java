package cutline.rebuild;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a rebuild has come. Each move is one compare-and-set, which decides between leaders, and between {@code cancel} and
 * the opening.
 *
 * <pre>
 * CHECKING -> BUILDING   the shard is lost, the healthy ones are free, and the anchor is chosen
 * BUILDING -> OPENING    a majority of the members have their data folders ready
 * CHECKING, BUILDING -> STOPPED   it was refused, has failed or was cancelled; no member has been changed
 * </pre>
 *
 * <p>The rebuild of one member has the same steps, with no anchor, and with that member as its only host.
 *
 * @param hosts the members' addresses
 * @param remarks for the result
 */
public record RebuildState(
        Phase phase, List<String> hosts, @Nullable Anchor anchor, List<String> remarks) {
    static final RebuildState NEW = new RebuildState(Phase.CHECKING, List.of(), null, List.of());

    public enum Phase {
        CHECKING,
        BUILDING,
        OPENING,
        STOPPED
    }

    RebuildState at(List<String> members) {
        return phase == Phase.CHECKING ? new RebuildState(phase, members, anchor, remarks) : this;
    }

    RebuildState building(@Nullable Anchor chosen) {
        return phase == Phase.CHECKING ? new RebuildState(Phase.BUILDING, hosts, chosen, remarks) : this;
    }

    RebuildState opening() {
        return phase == Phase.BUILDING ? new RebuildState(Phase.OPENING, hosts, anchor, remarks) : this;
    }

    RebuildState stopped() {
        return phase == Phase.OPENING ? this : new RebuildState(Phase.STOPPED, hosts, anchor, remarks);
    }

    RebuildState remarking(List<String> more) {
        return new RebuildState(
                phase,
                hosts,
                anchor,
                Stream.concat(remarks.stream(), more.stream()).distinct().toList());
    }

    int majority() {
        return hosts.size() / 2 + 1;
    }
}
