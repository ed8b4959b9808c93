package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.KeptBackup;
import cutline.archive.KeptList;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.base.Units;
import cutline.cli.input.Times;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.control.Settings;
import cutline.mongo.Cluster;
import cutline.owner.DoneBackups;
import cutline.owner.SameStore;
import cutline.owner.StoreOwnership;
import cutline.owner.StoredRetention;
import cutline.retention.ExpiryRule;
import cutline.retention.Removal;
import cutline.store.ObjectStore;
import cutline.store.Stores;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "prune",
        description = {
            "Apply retention now, and remove what nothing needs.",
            "The agents do this by themselves, after a grace period. This command gives none, so a 'verify', 'export' or"
                    + " 'restore --from' that is reading the store may have to be run again."
        },
        footer = {"%nExamples:", "  cutline prune --dry-run", "  cutline prune"})
final class PruneCommand implements Runnable {
    @Option(names = "--dry-run", description = "Say what would happen, and change nothing.")
    boolean dryRun;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        Settings settings = settings();
        try (ObjectStore opened = Stores.open(settings.store())) {
            Archive archive = new Archive(opened);
            ExpiryRule expiry = new ExpiryRule(archive, settings.retain());
            LedgerState before = archive.contents();
            KeptList keptBefore = archive.keptBackups().read();
            LedgerState after =
                    dryRun ? expiry.expired(before) : expiry.apply(_ -> {}, () -> compareBackups(settings, archive));
            KeptList keptAfter =
                    dryRun ? expiry.kept(keptBefore) : archive.keptBackups().read();
            Removal removal = dryRun ? Removal.predict(archive, after, keptAfter) : Removal.ofGarbage(archive);
            List<String> expired = ids(before, keptBefore).stream()
                    .filter(id -> !ids(after, keptAfter).contains(id)
                            && !after.undecided().contains(id))
                    .toList();
            if (!dryRun) {
                audit("pruned " + Units.count(expired.size(), "backup") + " and " + Units.bytes(removal.bytes())
                        + "; the log now starts at " + after.floor().describe());
            }
            List<Span> going = keptBefore.written().stream()
                    .filter(backup -> expired.contains(backup.id()))
                    .map(KeptBackup::span)
                    .toList();
            report(expired, removal, Span.without(new ArchiveView(archive, after).restorable(), going));
        }
    }

    private void report(List<String> expired, Removal removal, List<Span> spans) {
        String text = (dryRun ? "Would expire " : "Expired ") + Units.count(expired.size(), "backup")
                + (dryRun ? " and free " : " and freed ") + Units.bytes(removal.bytes()) + ".\n";
        if (removal.laterBytes() > 0) {
            text += "The agents will free " + Units.bytes(removal.laterBytes()) + " more.\n";
        }
        output.result(
                Json.object(
                        "dryRun",
                        dryRun,
                        "expired",
                        expired,
                        "bytesFreed",
                        removal.bytes(),
                        "bytesLater",
                        removal.laterBytes(),
                        "restorable",
                        StatusJson.spans(spans)),
                text + "Still restorable: " + Times.wholeSeconds(spans));
    }

    private void compareBackups(Settings settings, Archive archive) {
        try (Cluster connected = cluster.connect()) {
            new DoneBackups(connected.control(), settings.store(), archive).compareIfInUse();
        }
    }

    private void audit(String event) {
        try (Cluster connected = cluster.connect()) {
            connected.control().cappedTables().audit("delete", User.on(connected), event, null);
        }
    }

    private Settings settings() {
        try (Cluster connected = cluster.connect()) {
            Settings settings = connected.control().requireSettings();
            try (ObjectStore store = Stores.open(settings.store())) {
                Archive archive = new Archive(store);
                new StoreOwnership(connected, settings.store(), archive).require();
                new SameStore(connected.control(), settings.store(), store).requireAfresh();
                return new StoredRetention(connected.control(), archive).lengthen(settings);
            }
        }
    }

    private static List<String> ids(LedgerState ledger, KeptList kept) {
        return Stream.concat(
                        kept.backups().stream().map(KeptBackup::id),
                        ledger.unexpired().stream().map(Outcome::id))
                .distinct()
                .toList();
    }
}
