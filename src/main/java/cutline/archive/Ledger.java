package cutline.archive;

import static cutline.archive.LedgerState.plus;
import static cutline.archive.LedgerState.without;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.store.ObjectStore;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The one record that anyone may change, by creating its next version. Old versions are never deleted. */
public final class Ledger {
    private final Sequence<LedgerState> versions;
    private final Function<String, Optional<Outcome>> outcomes;
    private final KeptBackups kept;

    Ledger(ObjectStore store, String folder, Function<String, Optional<Outcome>> outcomes, KeptBackups kept) {
        this.outcomes = outcomes;
        this.kept = kept;
        this.versions = new Sequence<>(store, folder, StoredForm.of(LedgerState.class));
    }

    public LedgerState read() {
        return last().map(Sequence.Numbered::value).orElse(LedgerState.EMPTY);
    }

    /** {@code change} may run more than once, also on a state that already shows it. */
    public LedgerState update(UnaryOperator<LedgerState> change) {
        while (true) {
            Optional<Sequence.Numbered<LedgerState>> last = last();
            LedgerState before = last.map(Sequence.Numbered::value).orElse(LedgerState.EMPTY);
            LedgerState after = change.apply(before.requireWritable());
            long next = last.map(version -> version.index() + 1).orElse(0L);
            if (after.equals(before) || versions.create(next, after)) {
                return after;
            }
        }
    }

    private Optional<Sequence.Numbered<LedgerState>> last() {
        return versions.last(damaged -> versions.get(damaged - 1).map(this::allowingForARestore));
    }

    /** The version after {@code state} is lost. It may have said that a restore began, though not before the last backup. */
    private LedgerState allowingForARestore(LedgerState state) {
        ClusterTime clean = Stream.concat(
                        state.backups().stream(),
                        state.undecided().stream().map(outcomes).flatMap(Optional::stream))
                .flatMap(backup -> Stream.ofNullable(backup.time()))
                .reduce(ClusterTime.MIN, ClusterTime::max);
        return state.withDirty(plus(state.dirty(), new DirtySpan(DirtySpan.UNKNOWN_OPERATION, clean, ClusterTime.MAX)));
    }

    /** Refuses the leading group of a second cluster. */
    public void register(Group group) {
        register(group, List::of);
    }

    /** Adds with it the shards among {@code alsoStarting}, which would otherwise each need a version of their own. */
    public void register(Group group, Supplier<List<Group>> alsoStarting) {
        update(state -> {
            Optional<Group> other =
                    state.leadingGroup().filter(owner -> !owner.id().equals(group.id()));
            if (group.leads() && other.isPresent()) {
                throw new Refused("this store holds the backups of another cluster (replica set "
                        + other.get().name() + ", id " + other.get().id() + "); choose another prefix");
            }
            if (state.groups().contains(group)) {
                return state;
            }
            Set<Group> groups = new LinkedHashSet<>(plus(state.groups(), group));
            alsoStarting.get().stream().filter(peer -> !peer.leads()).forEach(groups::add);
            return state.withGroups(List.copyOf(groups));
        });
    }

    /** Keeps everything that {@code time} and later times need. Take the view to read from afterwards. */
    public void pin(String operation, ClusterTime time) {
        pin(List.of(operation), time);
    }

    public void pin(List<String> names, ClusterTime time) {
        update(state -> {
            if (time.isBefore(state.floor()) && kept.read().writtenAt(time).isEmpty()) {
                throw new Refused(
                        Refused.Kind.TIME,
                        time.describe() + " has expired; nothing is kept from before "
                                + state.floor().describe());
            }
            return state.withPins(Stream.concat(
                            state.pins().stream(), names.stream().map(name -> new Pin(name, time)))
                    .distinct()
                    .toList());
        });
    }

    public void unpin(String operation) {
        update(state ->
                state.withPins(without(state.pins(), pin -> pin.operation().equals(operation))));
    }

    /** For a restore by files that ended before it could make a filled collection visible. */
    public void unpinSources(String operation) {
        update(state ->
                state.withPins(without(state.pins(), pin -> pin.operation().startsWith(operation + "/"))));
    }

    /** Drops the pins of operations that are over: one that could not reach the store, or a paused one that pinned late. */
    public void unpinEnded(Predicate<String> hasEnded) {
        read().pins().stream().map(Pin::operation).filter(hasEnded).forEach(this::unpin);
    }

    /** Takes every time after {@code after} out of the window. Of an operation's calls, that with the latest time counts. */
    public void beginDirty(String operation, ClusterTime after) {
        beginDirty(operation, after, List.of());
    }

    /** The same for a restore that replaces only these databases and collections. None means everything. */
    public void beginDirty(String operation, ClusterTime after, List<String> only) {
        update(state -> state.dirty().stream().anyMatch(span -> span.operation().equals(operation))
                ? state.withDirty(state.dirty().stream()
                        .map(span -> span.operation().equals(operation)
                                ? span.postponedTo(after).limitedTo(only)
                                : span)
                        .toList())
                : state.withDirty(
                        plus(state.dirty(), new DirtySpan(operation, after, ClusterTime.MAX).limitedTo(only))));
    }

    /** Ends the open spans, a failed restore's included, that began before {@code cleanAt}. */
    public void endDirty(ClusterTime cleanAt) {
        update(state -> state.withDirty(
                state.dirty().stream().map(span -> span.endedAt(cleanAt)).toList()));
    }
}
