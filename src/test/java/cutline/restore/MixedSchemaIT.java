package cutline.restore;

import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server logs the {@code collMod} that allows buckets of mixed types as an empty one, so a restore must infer it. */
class MixedSchemaIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    static final String BUCKET = """
                {insert: 'system.buckets.%s', documents: [{
                  _id: {$oid: '0000003c0000000000000000'},
                  control: {version: 1, min: {t: {$date: 60000}, v: 1}, max: {t: {$date: 61000}, v: 'off'}},
                  data: {t: {'0': {$date: 60000}, '1': {$date: 61000}}, v: {'0': 1, '1': 'off'}}}]}""";

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void aBucketOfMixedTypesComesBack(String version) {
        Rewinding old =
                Rewinding.in(LAB.sandbox(ClusterSpec.replicaSet().members(1).version(version)), "old");
        old.run("{create: 'heat', timeseries: {timeField: 't'}}");
        Rewinding.backedUp(old.sandbox());
        old.run("{collMod: 'heat', timeseriesBucketsMayHaveMixedSchemaData: true}");
        old.run(BUCKET.formatted("heat"));
        Snapshot mixed = old.remember();
        old.run("{drop: 'heat'}");

        old.restoring().restore(mixed);

        old.restoring().assertHolds(mixed);
    }
}
