package cutline.restore;

import cutline.restore.documents.DocumentsRoute;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Request;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Preview;
import cutline.restore.protocol.Route;
import cutline.restore.route.RestoreContext;

/** Puts back the documents that {@code --id} names. */
public final class DocumentsMethod implements RestoreMethod {
    @Override
    public void check(Request request, DesiredState desired, Hosts hosts, Restores restores) {
        DocumentsRoute.check(request, desired, hosts);
    }

    @Override
    public Forecast forecast(Preview preview) {
        return preview.documents();
    }

    @Override
    public Route open(RestoreContext job) {
        return new DocumentsRoute(job);
    }
}
