package cutline.tools.bench;

import cutline.lab.load.Schema;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalCluster;
import java.nio.file.Path;
import java.util.Map;

/** mongodump and mongorestore through mongos, uncompressed, to local files. They cannot restore to a second. */
public final class DumpContender implements Contender {
    static final String NAME = "tools";
    // Its default of one worker would flatter Cutline. Ten is what PBM gives it.
    private static final String WORKERS = "--numInsertionWorkersPerCollection=10";

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public void run(BenchJob job, Path folder, Scoreboard scoreboard) {
        Cli mongodump = program("mongodump", folder);
        Cli mongorestore = program("mongorestore", folder);
        Path dump = folder.resolve("dump");
        try (LocalCluster cluster = LocalCluster.start(job.cluster(), folder)) {
            Trial trial = new Trial(NAME, job, cluster, scoreboard);
            String uri = "--uri=" + cluster.uri();
            trial.time(Step.BACKUP, () -> mongodump.run(uri, "--out=" + dump).succeeded());
            cluster.client().getDatabase(Tollmere.DATABASE).drop();
            cluster.client().getDatabase(Tollmere.SMALL_DATABASE).drop();
            trial.timeRestore(Step.RESTORE, trial.seeded(), () -> {
                // mongorestore does not shard collections.
                new Schema(cluster.client(), job.data()).shard();
                mongorestore
                        .run(uri, WORKERS, "--nsInclude=" + Tollmere.DATABASE + "*.*", "--dir=" + dump)
                        .succeeded();
            });
        } finally {
            Folders.delete(dump);
        }
    }

    private static Cli program(String name, Path folder) {
        return Cli.of(Checkout.mongoProgram(ClusterSpec.DEFAULT_VERSION, name), Map.of(), folder.resolve("logs"))
                .limitedTo(Trial.NO_HURRY);
    }
}
