package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoClient;
import cutline.base.ClusterTime;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Sandbox;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.Document;

/** Restores a sandbox as an operator would, and has the judge look at the result. */
record Restoring(Sandbox sandbox, String method) {
    Restoring(Sandbox sandbox) {
        this(sandbox, "load");
    }

    MongoClient client() {
        return sandbox.cluster().client();
    }

    Judge judge() {
        return new Judge(client());
    }

    /** The cluster as it is now, once that can be restored. */
    Snapshot remember() {
        Snapshot now = judge().now();
        sandbox.awaitRestorable(ClusterTime.of(now.time()));
        return now;
    }

    Cli.Result attempt(Snapshot to, String... options) {
        return start(to, options).await();
    }

    Cli.Running start(Snapshot to, String... options) {
        String[] restore = {
            "restore",
            "--yes",
            "--json",
            "--method",
            method,
            "--time",
            ClusterTime.of(to.time()).toString()
        };
        return sandbox.cli().start(ObjectArrays.concat(restore, options, String.class));
    }

    Document restore(Snapshot to, String... options) {
        return attempt(to, options).succeeded().json();
    }

    /** The options that read this sandbox's store from another. */
    String[] asSource() {
        return new String[] {
            "--from", sandbox.store().url(), "--endpoint", sandbox.store().endpoint()
        };
    }

    /** The judge sees staging collections too. A client must be able to write again. */
    void assertHolds(Snapshot expected) {
        assertThat(judge().compare(expected)).isEmpty();
        assertThat(config("shards").toString() + config("tags")).doesNotContain("cutline.staging");
        assertThat(config("user_writes_critical_sections")).isEmpty();
    }

    List<BsonDocument> config(String table) {
        return Menagerie.collection(client(), "config", table).find().into(new ArrayList<>());
    }
}
