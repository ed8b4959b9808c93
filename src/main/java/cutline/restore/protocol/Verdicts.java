package cutline.restore.protocol;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.Control;
import cutline.control.Expectation;
import cutline.control.Operation;
import cutline.control.RestoreSummary;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides a restore's outcome other than through its leader, and reports outcomes. It needs only the control tables, so a
 * command can use it with the operator's login. {@link RestoreFinisher} acts on what is decided.
 */
public record Verdicts(Control control) {
    private static final Duration BEGINS_WITHIN = Duration.ofMinutes(1);

    static final String NOT_BEGUN = "it expired, as no agent began it within " + Units.span(BEGINS_WITHIN);

    /** False if the restore had ended in another way. It is refused once live data has begun to change. */
    public boolean cancel(Operation operation, String reason) {
        decide(operation, state -> {
            if (state.phase().changesLiveData()) {
                throw new Refused("restore " + operation.id() + " has begun to change live data, and stopping it now"
                        + " would leave a mixture; let it finish, and 'cutline wait " + operation.id()
                        + "' then says how to undo it");
            }
            return state.cancelled(reason);
        });
        return decided(operation.id())
                .map(row -> Objects.requireNonNull(row.value().verdict()).isCancelled())
                .orElse(false);
    }

    /** Refuses a restore that no agent has taken up in time, as the first to come would. */
    public void expireIfUnclaimed(Operation operation) {
        if (hasWaitedTooLong(operation.id())
                && control.leases().of(operation.id()).stream()
                        .noneMatch(row -> row.value().group().leads())) {
            decide(operation, state -> state.token() == 0 ? state.failed(NOT_BEGUN, Refused.Kind.OTHER) : state);
            reportUntidied(operation.id());
        }
    }

    /** Reports a decided outcome and frees the lock, unless a write block has to be lifted first. Agents tidy up later. */
    public void reportUntidied(String operation) {
        decided(operation)
                .map(Row::value)
                .filter(state -> !state.block().asked())
                .ifPresent(state -> {
                    TargetArchive.settle(control, state);
                    advance(state, Phase.DECIDED, Phase.ENDED);
                    report(state, "", ClusterTime.MIN);
                });
    }

    boolean hasWaitedTooLong(String operation) {
        return control.operations().untouchedFor(operation).compareTo(BEGINS_WITHIN) > 0;
    }

    /** {@code verdict} is given an undecided state, and may return it as it is. */
    void decide(Operation operation, UnaryOperator<State> verdict) {
        Rows<State> states = State.rows(control);
        while (true) {
            Optional<Row<State>> row = states.get(Rows.ONLY);
            if (!control.operations().isRunning(operation.id())) {
                return;
            }
            Optional<State> last = row.map(Row::value);
            State state = last.filter(own -> own.operation().equals(operation.id()))
                    .orElseGet(() -> neverLed(operation, last.orElse(null)));
            State next = state.phase().isDecided() ? state : verdict.apply(state);
            if (next.equals(state) || states.writeOver(row, Rows.ONLY, next).isPresent()) {
                return;
            }
        }
    }

    /** An accepted mixture is decided anew without the lock, so its block may be unlifted yet. That passes to this restore. */
    private static State neverLed(Operation operation, @Nullable State previous) {
        Request request = Records.fromDocument(operation.request(), Request.class);
        State state = State.begin(operation.id(), request, Placement.NONE, previous);
        boolean owesLift = previous != null && previous.phase() == Phase.DECIDED && !previous.wantsWritesBlocked();
        return owesLift ? state.with(Objects.requireNonNull(previous).block()) : state;
    }

    Optional<Row<State>> decided(String operation) {
        return State.rows(control)
                .get(Rows.ONLY)
                .filter(row -> row.value().operation().equals(operation)
                        && row.value().phase().isDecided());
    }

    /** Accepting a mixture changes the verdict and goes back a phase, so what was done for the earlier one does not count. */
    void advance(State state, Phase from, Phase to) {
        State.rows(control)
                .update(
                        Rows.ONLY,
                        latest -> latest.operation().equals(state.operation())
                                        && latest.phase() == from
                                        && Objects.equals(latest.verdict(), state.verdict())
                                ? latest.in(to).withoutIds()
                                : latest);
    }

    /** Records the result, unless there is one, and frees the lock. {@code note} is added to the reason. */
    void report(State state, String note, ClusterTime blockedUntil) {
        State.Verdict verdict = Objects.requireNonNull(state.verdict());
        Duration blockedFor = blockedFor(state, verdict, blockedUntil);
        String reason = blockedFor == null
                        || state.block().byOperator()
                        || verdict.reason().isEmpty()
                ? verdict.describe()
                : Remarks.withBlock(verdict.describe(), blockedFor);
        long bytesRead = control.leases().of(state.operation()).stream()
                .mapToLong(row -> row.value().progress().bytesRead())
                .sum();
        Result result = control.operations()
                .finish(new Result(
                        state.operation(),
                        Operation.Kind.RESTORE,
                        verdict.isSuccess(),
                        state.request().time(),
                        reason + note + (verdict.isSuccess() ? Remarks.onLateMembers(state, control) : ""),
                        bytesRead,
                        0,
                        verdict.refused(),
                        verdict.refusal(),
                        summary(state, blockedFor).orElse(null)));
        if (state.request().users()) {
            control.operations().announce(result);
        }
    }

    /** Null if it blocked no writes, or did not get through its switch. */
    private @Nullable Duration blockedFor(State state, State.Verdict verdict, ClusterTime blockedUntil) {
        ClusterTime cleanAt = verdict.cleanAt();
        if (cleanAt == null) {
            return null;
        }
        Duration earlier = EarlierBlocks.of(control, state);
        if (state.block().asked()) {
            return earlier.plus(state.block().longestIfOverAt(cleanAt.max(blockedUntil)));
        }
        return earlier.isZero() ? null : earlier;
    }

    /** Empty once the lock is free, when the result has been recorded. */
    private Optional<RestoreSummary> summary(State state, @Nullable Duration blockedFor) {
        Request request = state.request();
        return control.operations()
                .lock()
                .get(Rows.ONLY)
                .filter(lock -> lock.value().id().equals(state.operation()))
                .map(lock -> new RestoreSummary(
                        request.describeScope(),
                        Ascii.toLowerCase(request.method().name()),
                        request.from() == null ? null : request.from().toString(),
                        lock.value().startedBy(),
                        lock.value().startedAt(),
                        Comparators.max(
                                Duration.ZERO, Duration.between(lock.value().startedAt(), lock.readAt())),
                        blockedFor,
                        Expectation.of(control, state.operation()).orElse(null)));
    }
}
