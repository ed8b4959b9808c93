package cutline.restore.files;

import cutline.control.LiveAgents;
import cutline.restore.RestoreMethod;
import cutline.restore.Restores;
import cutline.restore.plan.Blueprint;
import cutline.restore.plan.Request;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Preview;
import cutline.restore.steps.Route;
import cutline.restore.target.Assignment;
import cutline.restore.target.Hosts;

/** Writes the members' files, and loads what cannot be written. */
public final class FilesMethod implements RestoreMethod {
    @Override
    public void check(Request request, Blueprint blueprint, Hosts hosts, Restores restores) {
        FilesReadiness.requireKnownVersion(hosts.leading());
        FilesReadiness.requireOfAgents(
                LiveAgents.of(restores.cluster().control()),
                blueprint.placement().targets());
    }

    @Override
    public Forecast forecast(Preview preview) {
        return preview.files();
    }

    @Override
    public Route open(Assignment job) {
        return new FilesRoute(job);
    }
}
