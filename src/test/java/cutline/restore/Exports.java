package cutline.restore;

import com.google.common.collect.ObjectArrays;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.util.Map;

/** Exports a sandbox, and loads that into a new replica set with the manual's {@code mongorestore} command. */
record Exports(Lab lab, Sandbox sandbox) {
    Path export(Snapshot of, String... options) {
        Path dump = lab.newFolder().resolve("dump");
        String[] export = {"export", "--time", ClusterTime.of(of.time()).toString(), "--out", dump.toString()};
        sandbox.cli().json(ObjectArrays.concat(export, options, String.class));
        return dump;
    }

    Snapshot load(Path dump, String version) {
        LocalCluster target = lab.cluster(ClusterSpec.replicaSet().members(1).version(version));
        Cli.of(Checkout.mongoProgram(ClusterSpec.DEFAULT_VERSION, "mongorestore"), Map.of(), lab.newFolder())
                .run(
                        "--uri",
                        target.administratorUri(),
                        "--bypassDocumentValidation",
                        "--keepIndexVersion",
                        "--stopOnError",
                        dump.toString())
                .succeeded();
        return new Judge(target.client()).now();
    }
}
