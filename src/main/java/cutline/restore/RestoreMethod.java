package cutline.restore;

import cutline.archive.ArchiveView;
import cutline.control.Control;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Request;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Preview;
import cutline.restore.protocol.Route;
import cutline.restore.route.RestoreContext;
import java.util.Optional;
import java.util.function.Supplier;

/** All that differs between the ways to restore. A new one needs a {@link Request.Method}, and a line in {@link #of}. */
public interface RestoreMethod {
    static RestoreMethod of(Request.Method method) {
        return switch (method) {
            case LOAD -> new LoadMethod();
            case REWIND -> new RewindMethod();
            case DOCUMENTS -> new DocumentsMethod();
            case FILES -> new FilesMethod();
        };
    }

    /** Refuses what this method cannot do, and changes nothing. The command asks, and then the leader. */
    default void check(Request request, DesiredState desired, Hosts hosts, Restores restores) {}

    /** The same for what the store shows. {@code desired} was read from {@code source}. */
    default void checkStore(Request request, DesiredState desired, ArchiveView source) {}

    /** What it would do, and how long that would take. It may refuse what only the sizes show. */
    Forecast forecast(Preview preview);

    /** Refuses what {@link #forecast} would, for a command that shows no plan. Returns the forecast if that took one. */
    default Optional<Forecast> requireRoom(Supplier<Preview> preview) {
        return Optional.empty();
    }

    /** For the first leader, while its check runs. It only saves time. */
    default void begin(String operation, Hosts hosts, Control control) {}

    /** For each group's holder. */
    Route open(RestoreContext job);
}
