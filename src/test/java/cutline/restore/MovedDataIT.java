package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** In place, on a cluster whose config group is a shard, after data has changed shards or formats. */
class MovedDataIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Restoring cluster;

    @BeforeAll
    static void start() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(1)
                .configShard()
                .members(1)
                .mongodArguments("--setParameter", "reshardingMinimumOperationDurationMillis=0"));
        sandbox.init();
        sandbox.cli().json("backup");
        cluster = new Restoring(sandbox);
    }

    @Test
    void collectionsAndDatabasesThatMovedBeforeAndAfter() {
        run("admin", "{enableSharding: 'moving', primaryShard: 'config'}");
        for (String name : new String[] {"before", "after", "stays", "sharded_after"}) {
            Menagerie.insert(cluster.client(), "moving", name, 20, i -> "{_id: %d, k: %d}".formatted(i, i));
        }
        run("admin", "{moveCollection: 'moving.before', toShard: 'shard0'}");
        Snapshot good = cluster.remember();
        run("admin", "{movePrimary: 'moving', to: 'shard0'}");
        run("admin", "{moveCollection: 'moving.after', toShard: 'config'}");
        run("admin", "{shardCollection: 'moving.sharded_after', key: {_id: 1}}");
        run("moving", "{delete: 'before', deletes: [{q: {}, limit: 0}]}");

        cluster.restore(good);

        cluster.assertHolds(good);
        assertThat(run("admin", "{checkMetadataConsistency: 1}")
                        .getDocument("cursor")
                        .getArray("firstBatch"))
                .isEmpty();
    }

    @Test
    void bucketsFromOldVersionsThatMixTypes() {
        run("old", "{create: 'series', timeseries: {timeField: 't'}}");
        run("old", "{collMod: 'series', timeseriesBucketsMayHaveMixedSchemaData: true}");
        run("old", """
                {insert: 'system.buckets.series', documents: [{
                  _id: {$oid: '65a6eb806ffc9fa4280ecac4'},
                  control: {version: 1,
                    min: {_id: 1, t: {$date: '2024-01-16T20:48:00Z'}, a: 1},
                    max: {_id: 2, t: {$date: '2024-01-16T20:48:39Z'}, a: 'a'}},
                  data: {_id: {'0': 1, '1': 2}, a: {'0': 'a', '1': 1},
                    t: {'0': {$date: '2024-01-16T20:48:39Z'}, '1': {$date: '2024-01-16T20:48:39Z'}}}}]}""");
        assertThat(Menagerie.collection(cluster.client(), "old", "series").countDocuments())
                .isEqualTo(2);
        Snapshot good = cluster.remember();
        run("old", "{drop: 'series'}");

        cluster.restore(good);

        cluster.assertHolds(good);
    }

    private static BsonDocument run(String db, String command) {
        return Menagerie.run(cluster.client(), db, command);
    }
}
