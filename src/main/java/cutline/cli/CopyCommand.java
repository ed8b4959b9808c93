package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Erasures;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.cli.input.Times;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.cli.output.ProgressLine;
import cutline.control.CopyReport;
import cutline.control.Rows;
import cutline.copy.StoreCopy;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.store.Nesting;
import cutline.store.ObjectStore;
import cutline.store.Scheme;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "copy",
        description = {
            "Bring a second store up to date with the cluster's own.",
            "It copies only what is new, and the copy stays restorable throughout. Run it on a timer."
        },
        footer = {
            "%nExamples:",
            "  cutline copy --to s3://offsite/prod --to-profile offsite",
            "  cutline copy --from s3://backups/prod --as-of 2027-01-05T14:00:00Z --to s3://backups/prod-2"
        })
final class CopyCommand implements Runnable {
    @Option(names = "--to", required = true, paramLabel = "URL", description = "The copy: " + StoreOption.URL_HELP)
    String url;

    @Option(
            names = "--to-endpoint",
            paramLabel = "URL",
            description = "The copy's server. Default: the store's own, if it is of that kind; '" + StoreAddress.AMAZON
                    + "' is Amazon S3.")
    @Nullable
    String endpoint;

    @Option(
            names = "--to-profile",
            paramLabel = "NAME",
            description = "The AWS profile with the copy's credentials and key.")
    @Nullable
    String profile;

    @Option(names = "--untrack", description = "Copy nothing, and stop showing this copy in status.")
    boolean untrack;

    @Option(
            names = {"--yes", "-y"},
            description = "Do not ask before replacing a copy whose times have all expired in the store.")
    boolean yes;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public void run() {
        StoreOption.parse(url, endpoint);
        StoreAddress from = store.address();
        StoreAddress to = StoreOption.parseBeside(from, url, endpoint);
        if (untrack) {
            untrack(to);
            return;
        }
        if (to.equals(from.withProfile(null).withAsOf(null))) {
            throw new WrongUsage("--to is the store itself; give another bucket or prefix");
        }
        Nesting.requireNoClash(to, from);
        Stores.requireUnredirected(to.withProfile(profile));
        try (ObjectStore source = store.open(from);
                ObjectStore copy = Stores.open(to.withProfile(profile))) {
            if (!isTrackedFolder(to)) {
                Stores.createCopyOf(source, to);
            }
            StoreCopy.Copied copied;
            try (ProgressLine progress = output.progress()) {
                copied = new StoreCopy(new Archive(source), new Archive(copy), new Reporter(progress)).run();
            }
            ArchiveView held = new Archive(copy).view();
            List<Span> spans = held.window().spans();
            ClusterTime through =
                    spans.isEmpty() ? ClusterTime.MIN : spans.getLast().to();
            if (store.from().isEmpty()) {
                ClusterTime earliest = Erasures.earliestTime(held.ledger().floor(), held.kept());
                changeReports(reports -> reports.put(to.describe(), new CopyReport(to, through, earliest)));
            }
            List<Span> offered = spans.isEmpty() ? held.restorable() : spans;
            // spotless:off
            output.result(
                    Json.object(
                            "state", "done",
                            "objects", copied.objects(),
                            "bytesCopied", copied.bytes(),
                            "restorable", StatusJson.spans(offered)),
                    "Copied %s (%s) to %s.\n%s".formatted(
                            Units.count(copied.objects(), "object"), Units.bytes(copied.bytes()), to.describe(), restorable(offered)));
            // spotless:on
        }
    }

    /** A folder that has been copied to, and is empty now, is not mounted. */
    private boolean isTrackedFolder(StoreAddress to) {
        return to.scheme() == Scheme.FILE
                && store.from().isEmpty()
                && store.cluster()
                        .read(cluster ->
                                cluster.control().copies().get(to.describe()).isPresent());
    }

    private void untrack(StoreAddress to) {
        changeReports(reports -> {
            if (reports.get(to.describe()).isEmpty()) {
                throw new Refused("status shows no copy at " + to.describe());
            }
            reports.deleteIf(to.describe(), _ -> true);
        });
        output.result(
                Json.object("state", "done"), "Status no longer shows " + to.describe() + ". It is left as it is.");
    }

    private void changeReports(Consumer<Rows<CopyReport>> change) {
        try (Cluster cluster = store.cluster().connect()) {
            Failovers.outlast(() -> {
                change.accept(cluster.control().copies());
                return cluster;
            });
        }
    }

    private static String restorable(List<Span> spans) {
        return spans.isEmpty()
                ? "Nothing can be restored from it."
                : spans.stream()
                        .map(Times::wholeSeconds)
                        .collect(Collectors.joining(", ", "Restorable from it: ", "."));
    }

    private final class Reporter implements StoreCopy.Watcher {
        private final ProgressLine progress;

        Reporter(ProgressLine progress) {
            this.progress = progress;
        }

        @Override
        public void progress(long bytesDone, long bytesFound) {
            progress.update("copying", bytesDone, bytesFound);
        }

        @Override
        public void warn(String message) {
            progress.say("cutline: " + message);
        }

        @Override
        public void beforeReplacing(ClusterTime copyEnd, ClusterTime sourceFloor) {
            if (!yes) {
                Consent.require(
                        output,
                        "The copy ends at " + copyEnd.instant() + ", and the store keeps no log from before "
                                + sourceFloor.instant()
                                + ".\nBringing it up to date gives up every time that it has now."
                                + " To keep those, copy to a new prefix.");
                yes = true;
            }
        }
    }
}
