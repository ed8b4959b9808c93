package cutline.restore.preview;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Outcome;
import cutline.base.Refused;
import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.LiveAgents;
import cutline.control.Measurement;
import cutline.control.Operation;
import cutline.control.RecoveryEstimate;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.past.ClusterAt;
import cutline.past.Reading;
import cutline.restore.files.FilePlacement;
import cutline.restore.files.FilesReadiness;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.schema.LiveCatalog;
import cutline.store.RememberingStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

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
        Set<String> takeFiles = shardsThatTakeFiles(agents);
        String basis = backup.get().id() + " " + Iterables.getLast(Lists.transform(restores, Result::id), "") + " "
                + takeFiles + " "
                + Lists.transform(Measurement.rows(control).list(), Row::version)
                        .hashCode();
        return last.filter(estimate -> estimate.basis().equals(basis)).or(() -> {
            Forecast forecast = forecast(agents, takeFiles);
            return Optional.of(saved(new RecoveryEstimate(
                    basis,
                    forecast.duration(),
                    Ascii.toLowerCase(forecast.method().name()),
                    forecast.bound())));
        });
    }

    /** An agent that is down for now counts as it was set up. */
    private Set<String> shardsThatTakeFiles(LiveAgents running) {
        List<AgentInfo> allowing = control.agents().list().stream()
                .map(Row::value)
                .filter(agent -> agent.whyNoFiles().isEmpty())
                .toList();
        Set<String> hosts = allowing.stream().map(AgentInfo::host).collect(Collectors.toSet());
        return allowing.stream()
                .filter(agent -> hosts.containsAll(
                        Objects.requireNonNullElse(agent.abilities().dataMembers(), List.of())))
                .map(agent -> agent.group().shard())
                .filter(shard -> FilesReadiness.onShard(running, shard).all().stream()
                        .allMatch(agent -> hosts.contains(agent.host())))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Forecast forecast(LiveAgents agents, Set<String> takeFiles) {
        ArchiveView view = new Archive(new RememberingStore(archive.store())).view();
        DesiredState desired = everything(view);
        ClusterAt newest = desired.past();
        Preview preview = new Preview(
                view,
                desired,
                Request.toLoad(newest.time(), null, Scope.EVERYTHING, List.of()),
                () -> new LiveCatalog(Map.of(), Map.of()),
                new FilePlacement(
                        desired,
                        db -> Optional.ofNullable(desired.primaryShards().get(db))),
                agents,
                Calibration.of(control).bySubstantialRestores(),
                _ -> false,
                List::of,
                () -> {
                    throw new Refused("an empty cluster cannot be rewound");
                },
                () -> Duration.ZERO);
        return takeFiles.containsAll(desired.placement().targets()) ? preview.staged() : preview.load();
    }

    /** As of the newest time that can be restored. */
    public static DesiredState everything(ArchiveView view) {
        ClusterAt newest = ClusterAt.of(view, Reading.newest(view)).withCatalogsRead();
        return DesiredState.of(newest, Scope.EVERYTHING, Placement.unmoved(newest), newest.isSharded());
    }

    private RecoveryEstimate saved(RecoveryEstimate estimate) {
        try {
            return RecoveryEstimate.rows(control).put(Rows.ONLY, estimate).value();
        } catch (MongoException readOnlyLogin) {
            return estimate;
        }
    }
}
