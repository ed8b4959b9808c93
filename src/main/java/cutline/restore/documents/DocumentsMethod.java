package cutline.restore.documents;

import cutline.restore.RestoreMethod;
import cutline.restore.Restores;
import cutline.restore.plan.Blueprint;
import cutline.restore.plan.Request;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Preview;
import cutline.restore.steps.Route;
import cutline.restore.target.Assignment;
import cutline.restore.target.Hosts;

/** Puts back the documents that {@code --id} names. */
public final class DocumentsMethod implements RestoreMethod {
    @Override
    public void check(Request request, Blueprint blueprint, Hosts hosts, Restores restores) {
        DocumentsRoute.check(request, blueprint, hosts);
    }

    @Override
    public Forecast forecast(Preview preview) {
        return preview.documents();
    }

    @Override
    public Route open(Assignment job) {
        return new DocumentsRoute(job);
    }
}
