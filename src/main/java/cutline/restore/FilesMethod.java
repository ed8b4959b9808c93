package cutline.restore;

import cutline.control.LiveAgents;
import cutline.restore.fence.Hosts;
import cutline.restore.files.FilesReadiness;
import cutline.restore.files.FilesRoute;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Request;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Preview;
import cutline.restore.protocol.Route;
import cutline.restore.route.RestoreContext;

/** Writes the members' files, and loads what cannot be written. */
public final class FilesMethod implements RestoreMethod {
    @Override
    public void check(Request request, DesiredState desired, Hosts hosts, Restores restores) {
        FilesReadiness.requireKnownVersion(hosts.leading());
        // The default loads such a shard instead.
        if (request.auto() == null) {
            FilesReadiness.requireOfAgents(
                    LiveAgents.of(restores.cluster().control()),
                    desired.placement().targets());
        }
    }

    @Override
    public Forecast forecast(Preview preview) {
        return preview.files();
    }

    @Override
    public Route open(RestoreContext job) {
        return new FilesRoute(job);
    }
}
