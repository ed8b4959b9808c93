package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The tested 7.0 and 8.3 are built with different versions of the collation library. */
class OtherCollationLibraryIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String VIEW = "{create: '%s', viewOn: 'c', pipeline: [%s], collation: {locale: '%s'}}";
    private static final String SERIES = """
            {create: 'series', timeseries: {timeField: 't', metaField: 'm'}, collation: {locale: 'en', strength: 2}}""";
    private static final String SERIES_INDEXES = """
            {createIndexes: 'series', indexes: [
              {key: {t: -1}, name: 'partial', partialFilterExpression: {'m.site': 1}},
              {key: {t: 1}, name: 'expiring', partialFilterExpression: {'m.site': 2}, expireAfterSeconds: 60000},
              {key: {reading: 1}, name: 'bytewise', collation: {locale: 'simple'}}]}""";

    @Test
    void viewsAndTimeSeriesIndexesTakeTheTargetsVersion() {
        Sandbox old = LAB.sandbox(ClusterSpec.replicaSet().members(1).version("7.0.34"));
        Restoring source = new Restoring(old);
        Restoring target = new Restoring(
                LAB.sandbox(ClusterSpec.replicaSet().members(1).prefix("new-").version("8.3.7")));
        for (String name : new String[] {"same", "otherPipeline", "otherLocale"}) {
            Menagerie.run(source.client(), "db", VIEW.formatted(name, "", "fr"));
        }
        Menagerie.run(target.client(), "db", VIEW.formatted("same", "", "fr"));
        Menagerie.run(target.client(), "db", VIEW.formatted("otherPipeline", "{$limit: 1}", "fr"));
        Menagerie.run(target.client(), "db", VIEW.formatted("otherLocale", "", "de"));
        Menagerie.run(source.client(), "db", SERIES);
        Menagerie.run(source.client(), "db", SERIES_INDEXES);
        old.init();
        old.cli().json("backup");
        Snapshot good = source.remember();

        target.restore(good, source.asSource());

        assertThat(good.withoutCollationVersions()
                        .differencesTo(target.judge().now().withoutCollationVersions()))
                .isEmpty();
    }
}
