package cutline.monitor;

import com.google.common.collect.Comparators;
import cutline.control.Control;
import cutline.control.Expectation;
import cutline.control.Holder;
import cutline.control.Holdup;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.Operation;
import cutline.control.Progress;
import cutline.control.Row;
import cutline.explain.Explanations;
import cutline.explain.Straggler;
import cutline.restore.files.FilesProgress;
import cutline.restore.files.GroupState;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The operation that holds the lock, and each group's part in it. A part appears once a holder has fenced it.
 *
 * @param retrying whether agents have claimed a part more than once, and none could begin it
 * @param expected null unless it is a restore that has been forecast
 * @param slowestMember null unless it was asked for, and some agent has recorded work
 */
public record Running(
        Operation operation,
        List<Part> parts,
        boolean retrying,
        @Nullable Expectation expected,
        @Nullable Straggler slowestMember) {
    /** The pace of a smaller share is mostly that of starting. */
    private static final double TELLING_SHARE = 0.1;

    /** Unless it has taken this long, and is more than the first bytes, which a build that yields to clients writes late. */
    private static final Duration TELLING_TIME = Duration.ofMinutes(3);

    private static final double FIRST_BYTES_SHARE = 0.01;

    public Running(Operation operation, List<Part> parts, boolean retrying) {
        this(operation, parts, retrying, null);
    }

    public Running(Operation operation, List<Part> parts, boolean retrying, @Nullable Expectation expected) {
        this(operation, parts, retrying, expected, null);
    }

    public enum State {
        WORKING,
        /** Its last holder has gone, and no other has taken over yet. */
        VACANT,
        DONE
    }

    public record Part(String group, boolean leads, Holder holder, State state, Progress progress) {
        static Optional<Part> of(Operation operation, Row<Lease> row) {
            Lease lease = row.value();
            return Optional.ofNullable(lease.active())
                    .map(holder -> new Part(
                            lease.group().name(),
                            lease.group().leads(),
                            holder,
                            stateOf(row),
                            operation.kind() == Operation.Kind.RESTORE ? progressOf(lease) : lease.progress()));
        }

        /** Of its bytes. It is 1 if it counts none. */
        double share() {
            return progress.bytesDone() < progress.bytesTotal()
                    ? (double) progress.bytesDone() / (double) progress.bytesTotal()
                    : 1;
        }

        /** A build merges its indexes after its last byte. */
        boolean isFilling() {
            Holdup holdup = progress.holdup();
            return share() < 1 || (holdup != null && holdup.left() != null && progress.bytesTotal() > 0);
        }

        /** For its bytes, which it began {@code elapsed} ago. A member that it waits for knows its recent pace. */
        Duration left(Duration elapsed) {
            return Optional.ofNullable(progress.holdup())
                    .map(Holdup::left)
                    .orElseGet(() ->
                            Duration.ofSeconds(Math.round((double) elapsed.toSeconds() * (1 - share()) / share())));
        }

        /** A group that has its files keeps its lease, and its last note, until the slowest has them too. */
        private static Progress progressOf(Lease lease) {
            Progress last = lease.progress();
            return FilesProgress.of(lease)
                                    .filter(files -> files.state() == GroupState.READY)
                                    .isPresent()
                            && !lease.group().leads()
                    ? new Progress(last.bytesTotal(), last.bytesTotal(), last.bytesRead(), "")
                    : last;
        }

        private static State stateOf(Row<Lease> row) {
            if (row.value().state() == Lease.State.DONE) {
                return State.DONE;
            }
            return Leases.isFree(row) ? State.VACANT : State.WORKING;
        }
    }

    public static Running of(Control control, Operation operation, List<Row<Lease>> leases) {
        List<Row<Lease>> own = leases.stream()
                .filter(row -> row.value().job().equals(operation.id()))
                .toList();
        return new Running(
                operation,
                own.stream()
                        .flatMap(row -> Part.of(operation, row).stream())
                        .sorted(Comparator.comparing(Part::group, GroupStatus.NAME_ORDER))
                        .toList(),
                own.stream()
                        .map(Row::value)
                        .anyMatch(lease ->
                                lease.active() == null && lease.claimed().token() > 1),
                operation.kind() == Operation.Kind.RESTORE
                        ? Expectation.of(control, operation.id()).orElse(null)
                        : null);
    }

    /** It reads every host's record, so a command that only follows the progress does without. */
    Running withSlowestMember(Control control) {
        Optional<Straggler> slowest = Optional.of(operation)
                .filter(running -> Explanations.isRecorded(running.kind()))
                .flatMap(running -> new Explanations(control).find(running.id()))
                .flatMap(explanation -> explanation.last().stream().findFirst());
        return new Running(operation, parts, retrying, expected, slowest.orElse(null));
    }

    public Optional<Part> partOf(String group) {
        return parts.stream().filter(part -> part.group().equals(group)).findAny();
    }

    public long bytesDone() {
        return parts.stream().mapToLong(part -> part.progress().bytesDone()).sum();
    }

    public long bytesTotal() {
        return parts.stream().mapToLong(part -> part.progress().bytesTotal()).sum();
    }

    /**
     * By the slowest group's pace, with what the forecast gives the steps that follow. Before any pace tells, and after the
     * last byte, it goes by the forecast alone. Empty if that has been overrun, or there is none.
     */
    public Optional<Duration> timeLeft(Instant now) {
        Duration elapsed = Comparators.max(Duration.ZERO, Duration.between(operation.startedAt(), now));
        List<Part> unfinished = parts.stream()
                .filter(part -> part.state() != State.DONE && part.isFilling())
                .toList();
        double least = unfinished.stream().mapToDouble(Part::share).min().orElse(0);
        if (expected == null) {
            boolean tells = operation.kind() == Operation.Kind.RESTORE ? setsPace(least, elapsed) : least > 0;
            return tells ? longest(unfinished, elapsed) : Optional.empty();
        }
        Optional<Duration> forecast =
                Optional.of(expected.total().minus(elapsed)).filter(left -> left.toSeconds() > 0);
        if (unfinished.isEmpty() && bytesTotal() > 0) {
            return forecast.map(left -> Comparators.min(left, expected.afterBytes()));
        }
        if (!setsPace(least, elapsed)) {
            return forecast;
        }
        Duration atBytes = Comparators.max(elapsed.minus(expected.beforeBytes()), elapsed.dividedBy(2));
        return longest(unfinished, atBytes).map(expected.afterBytes()::plus);
    }

    private boolean setsPace(double share, Duration elapsed) {
        return share >= TELLING_SHARE
                || (share > FIRST_BYTES_SHARE
                        && elapsed.compareTo(TELLING_TIME) >= 0
                        && (expected == null
                                || elapsed.compareTo(expected.total().dividedBy(2)) >= 0));
    }

    private static Optional<Duration> longest(List<Part> unfinished, Duration elapsed) {
        return unfinished.stream().map(part -> part.left(elapsed)).max(Comparator.naturalOrder());
    }

    /** A shard that is still at work says more than the leader who waits for it. */
    public Optional<Part> slowest() {
        return parts.stream()
                .filter(part ->
                        part.state() != State.DONE && !part.progress().note().isEmpty())
                .min(Comparator.comparingDouble(Part::share)
                        .thenComparing(part -> part.progress().holdup() == null)
                        .thenComparing(Part::leads));
    }

    /** A few words on where it stands. */
    public String doing() {
        if (parts.isEmpty()) {
            return retrying
                    ? "the agents cannot begin it; 'cutline events' says why"
                    : "waiting for an agent to take it";
        }
        return slowest().map(this::describe).orElse(operation.kind().label());
    }

    private String describe(Part part) {
        String note = part.progress().note();
        Holdup holdup = part.progress().holdup();
        return (operation.kind() == Operation.Kind.RESTORE && !part.leads() ? part.group() + ": " : "")
                + note
                + (holdup == null || note.contains(holdup.member() + ": ")
                        ? ""
                        : "; the slowest member is " + holdup.member() + ": " + holdup.reason());
    }
}
