package cutline.restore;

import cutline.restore.load.LoadRoute;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Preview;
import cutline.restore.protocol.Route;
import cutline.restore.route.RestoreContext;

/** Inserts every document anew. */
public final class LoadMethod implements RestoreMethod {

    @Override
    public Forecast forecast(Preview preview) {
        return preview.loadIfItFits();
    }

    @Override
    public Route open(RestoreContext job) {
        return new LoadRoute(job);
    }
}
