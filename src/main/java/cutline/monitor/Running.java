package cutline.monitor;

import cutline.control.Holder;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.Operation;
import cutline.control.Progress;
import cutline.control.Row;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The operation that holds the lock, and each group's part in it. A part appears once a holder has fenced it.
 *
 * @param retrying whether agents have claimed a part more than once, and none could begin it
 */
public record Running(Operation operation, List<Part> parts, boolean retrying) {
    public enum State {
        WORKING,
        /** Its last holder has gone, and no other has taken over yet. */
        VACANT,
        DONE
    }

    public record Part(String group, boolean leads, Holder holder, State state, Progress progress) {
        static Optional<Part> of(Row<Lease> row) {
            Lease lease = row.value();
            return Optional.ofNullable(lease.active())
                    .map(holder -> new Part(
                            lease.group().name(), lease.group().leads(), holder, stateOf(row), lease.progress()));
        }

        private static State stateOf(Row<Lease> row) {
            if (row.value().state() == Lease.State.DONE) {
                return State.DONE;
            }
            return Leases.isFree(row) ? State.VACANT : State.WORKING;
        }
    }

    public static Running of(Operation operation, List<Row<Lease>> leases) {
        List<Row<Lease>> own = leases.stream()
                .filter(row -> row.value().job().equals(operation.id()))
                .toList();
        return new Running(
                operation,
                own.stream()
                        .flatMap(row -> Part.of(row).stream())
                        .sorted(Comparator.comparing(Part::group, GroupStatus.NAME_ORDER))
                        .toList(),
                own.stream()
                        .map(Row::value)
                        .anyMatch(lease ->
                                lease.active() == null && lease.claimed().token() > 1));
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

    /** By the slowest group, at its pace so far. Empty while one that has work to do has done none. */
    public Optional<Duration> timeLeft(Instant now) {
        List<Progress> unfinished = parts.stream()
                .filter(part -> part.state() != State.DONE)
                .map(Part::progress)
                .filter(progress -> progress.bytesDone() < progress.bytesTotal())
                .toList();
        double elapsed = (double)
                Math.max(0, Duration.between(operation.startedAt(), now).toSeconds());
        return unfinished.stream().anyMatch(progress -> progress.bytesDone() == 0)
                ? Optional.empty()
                : unfinished.stream()
                        .map(progress -> Duration.ofSeconds(Math.round(elapsed
                                * (double) (progress.bytesTotal() - progress.bytesDone())
                                / (double) progress.bytesDone())))
                        .max(Comparator.naturalOrder());
    }

    /** A few words on where it stands. A shard that is still at work says more than the leader who waits for it. */
    public String doing() {
        if (parts.isEmpty()) {
            return retrying
                    ? "the agents cannot begin it; 'cutline events' says why"
                    : "waiting for an agent to take it";
        }
        return parts.stream()
                .filter(part ->
                        part.state() != State.DONE && !part.progress().note().isEmpty())
                .min(Comparator.comparing(Part::leads))
                .map(part -> part.progress().note())
                .orElse(operation.kind().label());
    }
}
