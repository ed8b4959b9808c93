package cutline.restore.load;

import cutline.restore.RestoreMethod;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Preview;
import cutline.restore.steps.Route;
import cutline.restore.target.Assignment;

/** Inserts every document anew. */
public final class LoadMethod implements RestoreMethod {

    @Override
    public Forecast forecast(Preview preview) {
        return preview.load();
    }

    @Override
    public Route open(Assignment job) {
        return new LoadRoute(job);
    }
}
