package cutline.restore;

import cutline.archive.ArchiveView;
import cutline.control.Control;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Request;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Preview;
import cutline.restore.protocol.Route;
import cutline.restore.rewind.RewindRoute;
import cutline.restore.rewind.Rewindable;
import cutline.restore.route.MongoTarget;
import cutline.restore.route.RestoreContext;
import java.util.Optional;
import java.util.function.Supplier;

/** Takes back, in place, what has changed since. */
public final class RewindMethod implements RestoreMethod {
    @Override
    public void checkStore(Request request, DesiredState desired, ArchiveView source) {
        Rewindable.check(request, source, desired);
    }

    @Override
    public Forecast forecast(Preview preview) {
        return preview.rewind();
    }

    @Override
    public Optional<Forecast> requireRoom(Supplier<Preview> preview) {
        return preview.get().requireRoomToRewind();
    }

    /** The log catches up while the check runs. */
    @Override
    public void begin(String operation, Hosts hosts, Control control) {
        control.operations().publishCut(operation, new MongoTarget(hosts).now());
    }

    @Override
    public Route open(RestoreContext job) {
        return new RewindRoute(job);
    }
}
