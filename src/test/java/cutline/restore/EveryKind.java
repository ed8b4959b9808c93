package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every kind of collection, index and view comes back in place, on each version of MongoDB. */
abstract class EveryKind {
    @RegisterExtension
    static final Lab LAB = new Lab();

    abstract String version();

    @Test
    void restoresAndUndoes() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1).version(version()));
        Restoring cluster = new Restoring(sandbox);
        Menagerie menagerie = new Menagerie(sandbox.cluster());
        menagerie.create();
        new Rarities(cluster.client()).create();
        sandbox.init();
        sandbox.cli().json("backup");
        menagerie.evolve();
        Snapshot good = cluster.remember();
        List<String> zones = zoneRanges(cluster);
        menagerie.wreck();
        Snapshot wrecked = cluster.remember();

        String remarks = cluster.restore(good).getString("reason");

        cluster.assertHolds(good);
        assertThat(zoneRanges(cluster)).hasSize(2).isEqualTo(zones);
        assertThat(index(cluster, "late", "_id_hashed").getDocument("key").toJson())
                .contains("hashed");
        assertThat(index(cluster, "published", "code").getBoolean("unique").getValue())
                .isTrue();
        assertThat(index(cluster, "indexed", "plain").getBoolean("hidden").getValue())
                .isTrue();
        assertThat(cluster.client().listDatabaseNames()).contains("annex").doesNotContain("newer");
        assertThat(Menagerie.collection(cluster.client(), Menagerie.DB, "tides").countDocuments())
                .isEqualTo(40);
        assertThat(Menagerie.run(cluster.client(), "admin", "{checkMetadataConsistency: 1}")
                        .getDocument("cursor")
                        .getArray("firstBatch"))
                .isEmpty();
        assertThat(Menagerie.collection(cluster.client(), Rarities.DB, "eras")
                        .countDocuments(Filters.gt("t", Instant.parse("2040-01-01T00:00:00Z"))))
                .isEqualTo(1);
        assertThat(remarks).contains("TTL expiry has resumed");
        Snapshot restored = cluster.remember();

        String undoTime = remarks.replaceFirst(".*restore to (\\d+,\\d+).*", "$1");
        sandbox.cli().json("restore", "--time", undoTime, "--method", "load", "--yes");
        cluster.assertHolds(wrecked);

        // This time the backup's only record of the data is the log of the first restore.
        cluster.restore(restored);
        cluster.assertHolds(good);

        menagerie.wreck();
        new Restoring(sandbox, "files").restore(good);
        cluster.assertHolds(good);
        assertThat(zoneRanges(cluster)).isEqualTo(zones);
        new EveryMember(sandbox.cluster()).assertEqualAndValid();
    }

    private static BsonDocument index(Restoring cluster, String collection, String name) {
        return Menagerie.collection(cluster.client(), Menagerie.DB, collection)
                .listIndexes(BsonDocument.class)
                .into(new ArrayList<>())
                .stream()
                .filter(index -> index.getString("name").getValue().equals(name))
                .findAny()
                .orElseThrow();
    }

    private static List<String> zoneRanges(Restoring cluster) {
        return cluster.config("tags").stream()
                .map(tag -> "" + tag.get("ns") + tag.get("min") + tag.get("max") + tag.get("tag"))
                .sorted()
                .toList();
    }
}
