package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Output;
import cutline.past.Reading;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "describe",
        description = "Show what the cluster was, from its store alone, so that you can build another.",
        footer = {
            "%nExamples:",
            "  cutline describe --from s3://backups/prod   # needs no cluster",
            "  cutline describe --time 2027-01-05T14:03:07Z --json"
        })
final class DescribeCommand implements Runnable {
    @Option(names = "--time", paramLabel = "T", description = "Default: the newest restorable time.")
    @Nullable
    ClusterTime time;

    @Option(names = "--backup", paramLabel = "ID", description = "The time of this backup.")
    @Nullable
    String backup;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (time != null && backup != null) {
            throw new WrongUsage("give --time or --backup, not both");
        }
        StoreAddress address = store.address();
        try (ObjectStore opened = store.open(address)) {
            if (time != null) {
                time = TypedTime.settle(new Archive(opened), time, output);
            }
            ClusterDescription cluster =
                    Reading.of(opened, view -> new ClusterDescription(view, timeIn(view), address));
            output.result(cluster.json(), cluster.text());
        }
    }

    private ClusterTime timeIn(ArchiveView view) {
        return backup != null ? Past.timeOfBackup(view, backup) : time != null ? time : Reading.newest(view);
    }
}
