package cutline.cli;

import cutline.base.SystemClock;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.mongo.Cluster;
import cutline.past.Name;
import cutline.restore.Restores;
import cutline.restore.plan.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "resume-ttl",
        description = "Let documents expire again after 'restore --keep-ttl-paused' or 'restore --as'.",
        footer = {"%nExample:", "  cutline resume-ttl"})
final class ResumeTtlCommand implements Runnable {
    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Option(names = "--only", paramLabel = "DB[.COLL]", description = "Resume only here. May be repeated.")
    List<String> only = new ArrayList<>();

    @Override
    public void run() {
        try (Cluster connected = cluster.connect();
                OpenStores stores = new OpenStores(cluster)) {
            List<Name> resumed =
                    new Restores(connected, stores, new SystemClock()).resumeExpiry(new Scope(only, null)::covers);
            output.result(
                    Json.object("resumed", resumed),
                    resumed.isEmpty()
                            ? "Expiry was not paused anywhere."
                            : resumed.stream()
                                    .map(Name::toString)
                                    .collect(Collectors.joining(", ", "Expiry has resumed on ", ".")));
        }
    }
}
