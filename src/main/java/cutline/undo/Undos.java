package cutline.undo;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.Control;
import cutline.control.LiveAgents;
import cutline.control.OldestRelease;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Sealing;
import cutline.mongo.Cluster;
import cutline.oplog.ExcludedNames;
import cutline.owner.StoreOwnership;
import cutline.past.Name;
import cutline.past.Reading;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** What commands and agents do about undos without holding a lease. */
public final class Undos {
    private static final Duration AGENT_PATIENCE = Duration.ofSeconds(60);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration KEPT_BEYOND_RETENTION = Duration.ofDays(14);

    private Undos() {}

    /** Refuses what the leader would refuse, as far as the store shows it now, and changes nothing. */
    public static Surveys check(Cluster cluster, Archive archive, UndoRequest request) {
        Control control = cluster.control();
        new StoreOwnership(cluster, control.requireSettings().store(), archive).require();
        LiveAgents.of(control).requireUpgraded();
        ExcludedNames excluded = archive.exclusions().read();
        for (String name : request.namespaces()) {
            if (!Name.parse(name).ordinary()) {
                throw new Refused(name + " belongs to the server or to Cutline, so it cannot be undone");
            }
            if (excluded.contains(name)) {
                throw new Refused(
                        name + " is excluded from the backups, so the log cannot tell what has been written to it");
            }
        }
        control.requireClean();
        ArchiveView view = UndoContext.remembering(archive).view().about(request.namespaces());
        view.groupsAt(request.since());
        return new Surveys(
                request,
                SurveyBasis.of(request, view, Reading.newestLogged(view).max(request.until()), cluster),
                Map.of(),
                _ -> {});
    }

    /** A request that takes back exactly the writes of undo {@code id}. */
    public static UndoRequest reversal(Control control, String id, Archive archive) {
        UndoState undo = find(control, id);
        if (undo.scope() == null) {
            throw new Refused("undo " + id + " wrote nothing, so there is nothing to take back");
        }
        return new UndoRequest(
                undo.request().namespace(),
                undo.scope().horizon(),
                undo.summary() == null
                        ? Reading.newestLogged(archive.view())
                        : undo.summary().endedAt(),
                true,
                null,
                null,
                List.of(),
                undo.request().counters(),
                id,
                undo.request().pace(),
                undo.request().routers(),
                false,
                undo.request().others());
    }

    /** Refuses one that is unknown or still running. */
    public static UndoState find(Control control, String id) {
        if (control.operations().isRunning(id)) {
            throw new Refused(id + " is still running; wait for it, or cancel it");
        }
        return UndoState.rows(control)
                .value(id)
                .orElseThrow(() -> new Refused("there is no undo '" + id + "'; 'cutline events' shows the ids"));
    }

    /** All that are remembered, with their filters in the clear. */
    static List<UndoState> opened(Cluster cluster) {
        Sealing sealing = cluster.sealing();
        return UndoState.rows(cluster.control()).list().stream()
                .map(row -> row.value().opened(sealing))
                .toList();
    }

    /** Once this holds the lock, the agents do the rest. */
    public static Operation operation(UndoRequest request, String startedBy, Instant now) {
        return new Operation(
                        Operation.newId(now), Operation.Kind.UNDO, startedBy, now, Records.toDocument(request), null)
                .needingWriter(OldestRelease.WRITER_VERSION);
    }

    /** A command of 0.3.0 lets its own agents take part, which would take a sealed part for the whole collection. */
    static boolean sealsIds(Operation undo) {
        return undo.leastWriter() >= OldestRelease.WRITER_VERSION;
    }

    /** What has been undone stays so. Only the agents can close the fence, so once it may be writing this waits for them. */
    public static Result cancel(Control control, Operation undo, String cancelledBy, Clock clock) {
        UndoState state = advance(
                control,
                undo,
                latest -> latest.written() ? latest : latest.stopped("cancelled by " + cancelledBy, null));
        if (state.scope() == null) {
            return report(control, state, "");
        }
        Duration start = clock.uptime();
        while (!control.operations().hasEnded(undo.id()) && clock.since(start).compareTo(AGENT_PATIENCE) < 0) {
            clock.sleep(POLL);
        }
        return control.operations()
                .result(undo.id())
                .orElseThrow(() -> new Failure("undo " + undo.id() + " is told to stop, but no agent has ended it in "
                        + Units.span(AGENT_PATIENCE) + "; see 'cutline status'"));
    }

    /** An undo is remembered for as long as another could read its writes. */
    public static void forgetOld(Control control, Sealing sealing) {
        control.settings().value(Rows.ONLY).ifPresent(settings -> {
            for (Row<UndoState> row : UndoState.rows(control).list()) {
                if (row.age().compareTo(settings.retain().plus(KEPT_BEYOND_RETENTION)) > 0) {
                    UndoList.conflicts(control, sealing, row.value().id()).delete();
                    UndoList.splits(control, sealing, row.value().id()).delete();
                    UndoState.rows(control).delete(row);
                }
            }
        });
    }

    static UndoState advance(Control control, Operation undo, UnaryOperator<UndoState> step) {
        Rows<UndoState> rows = UndoState.rows(control);
        return rows.update(undo.id(), step)
                .or(() -> rows.insert(
                                undo.id(), step.apply(UndoState.begin(undo.id(), undo.requestAs(UndoRequest.class))))
                        .map(Row::value))
                .or(() -> rows.update(undo.id(), step))
                .orElseThrow();
    }

    /**
     * Records the result, unless there is one, and frees the lock.
     *
     * @param advice follows the reason, if it was stopped
     */
    static Result report(Control control, UndoState state, String advice) {
        UndoState.Stop stop = state.stop();
        long bytesRead = control.leases().of(state.id()).stream()
                .mapToLong(row -> row.value().progress().bytesRead())
                .sum();
        String reason = stop == null ? null : stop.reason() + advice;
        return control.operations()
                .finish(new Result(
                        state.id(),
                        Operation.Kind.UNDO,
                        stop == null && state.summary() != null,
                        state.summary() == null ? null : state.summary().endedAt(),
                        reason,
                        bytesRead,
                        0,
                        stop != null && stop.refusal() != null,
                        stop == null ? null : stop.refusal()));
    }
}
