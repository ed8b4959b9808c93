package cutline.restore.preview;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Outcome;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.LiveAgents;
import cutline.control.Operation;
import cutline.control.RecoveryEstimate;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.past.ClusterAt;
import cutline.past.Reading;
import cutline.restore.files.FilePlacement;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.schema.LiveCatalog;
import cutline.store.RememberingStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Forecasts the mending of a cluster that is lost as a whole. That reads every catalog, so it is done once for each backup. */
public record RecoveryForecast(Control control, Archive archive) {
    /** Empty before the first backup. While a restore runs, members come and go, so the last estimate stands. */
    public Optional<RecoveryEstimate> current() {
        Optional<RecoveryEstimate> last = RecoveryEstimate.rows(control).value(Rows.ONLY);
        Optional<Outcome> backup = archive.contents().lastDone();
        if (backup.isEmpty()
                || control.operations()
                        .running()
                        .filter(running -> running.kind() == Operation.Kind.RESTORE)
                        .isPresent()) {
            return backup.flatMap(_ -> last);
        }
        LiveAgents agents = LiveAgents.of(control);
        List<Result> restores = control.operations().pastRestores();
        // A member that is down for now says nothing of how new ones would be set up.
        boolean takesFiles =
                agents.all().stream().anyMatch(agent -> agent.whyNoFiles().isEmpty());
        String basis = backup.get().id() + " " + Iterables.getLast(Lists.transform(restores, Result::id), "") + " "
                + takesFiles;
        return last.filter(estimate -> estimate.basis().equals(basis)).or(() -> {
            Preview preview = preview(agents, Calibration.of(control));
            Forecast forecast = takesFiles ? preview.staged() : preview.load();
            return Optional.of(saved(new RecoveryEstimate(
                    basis,
                    forecast.duration(),
                    Ascii.toLowerCase(forecast.method().name()),
                    forecast.expected().bound())));
        });
    }

    private Preview preview(LiveAgents agents, Calibration calibration) {
        ArchiveView view = new Archive(new RememberingStore(archive.store())).view();
        ClusterAt newest = ClusterAt.of(view, Reading.newest(view)).withCatalogsRead();
        DesiredState desired = DesiredState.of(newest, Scope.EVERYTHING, Placement.unmoved(newest), newest.isSharded());
        return new Preview(
                view,
                desired,
                Request.toLoad(newest.time(), null, Scope.EVERYTHING, List.of()),
                () -> new LiveCatalog(Map.of(), Map.of()),
                new FilePlacement(
                        desired,
                        db -> Optional.ofNullable(desired.primaryShards().get(db))),
                agents,
                calibration,
                _ -> false,
                List::of,
                () -> {
                    throw new Refused("an empty cluster cannot be rewound");
                });
    }

    private RecoveryEstimate saved(RecoveryEstimate estimate) {
        try {
            return RecoveryEstimate.rows(control).put(Rows.ONLY, estimate).value();
        } catch (MongoException readOnlyLogin) {
            return estimate;
        }
    }
}
