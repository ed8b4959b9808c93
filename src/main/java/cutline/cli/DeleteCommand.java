package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.KeptBackup;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.base.Units;
import cutline.cli.input.Times;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.control.KeptLocks;
import cutline.mongo.Cluster;
import cutline.owner.DoneBackups;
import cutline.retention.Deletion;
import cutline.retention.Removal;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "delete",
        description = "Delete one backup, unless others depend on it. It shows what would go, and asks.",
        footer = {
            "%nExamples:",
            "  cutline delete 20270105-140000-3fa9c1 --dry-run",
            "  cutline delete 20270105-140000-3fa9c1"
        })
final class DeleteCommand implements Runnable {
    @Parameters(paramLabel = "ID", description = "The backup, as 'cutline list' shows it.")
    String id;

    @Option(names = "--dry-run", description = "Say what would happen, and change nothing.")
    boolean dryRun;

    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask.")
    boolean yes;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public void run() {
        try (ObjectStore opened = store.openToChange()) {
            Archive archive = new Archive(opened);
            ArchiveView view = archive.viewOnDemand();
            id = Past.idOfBackup(view, id);
            Optional<Outcome> lost = lostBackup(view);
            if (lost.isPresent()) {
                acceptLoss(lost.get(), view);
                return;
            }
            view.backup(id)
                    .or(() -> view.kept().backup(id).map(KeptBackup::outcome))
                    .flatMap(Outcome::heldUntil)
                    .ifPresent(until -> output.note("Backup " + id + " was to be kept until " + until + "."));
            noteLock();
            Deletion deletion = new Deletion(archive, id);
            if (dryRun || !yes) {
                Deletion.Plan plan = deletion.plan(archive.contents());
                Effect planned = effect(plan, Removal.predictOfBackup(archive, plan.rest(), deletion.id()));
                if (dryRun) {
                    output.result(json(planned), text("Would delete", planned));
                    return;
                }
                Consent.require(output, text("Would delete", planned));
            }
            Deletion.Plan plan = deletion.apply();
            tellCluster();
            store.post("delete", "deleted backup " + deletion.id() + ", giving up " + describe(plan.givenUp()));
            Effect done = effect(plan, Removal.ofBackup(archive, deletion.id()));
            output.result(json(done), text("Deleted", done));
        }
    }

    private void noteLock() {
        if (store.from().isEmpty()) {
            StoreAddress own = store.address();
            store.cluster()
                    .read(cluster -> KeptLocks.of(cluster.control(), own).on(id))
                    .ifPresent(lock -> output.note("It is locked until " + lock.until()
                            + ". The bucket holds its bytes, and charges for them, until then."));
        }
    }

    private Optional<Outcome> lostBackup(ArchiveView view) {
        if (store.from().isPresent()
                || view.kept().backup(id).isPresent()
                || view.ledger().unexpired().stream()
                        .anyMatch(backup -> backup.isDone() && backup.id().equals(id))) {
            return Optional.empty();
        }
        StoreAddress own = store.address();
        return store.cluster().read(cluster -> DoneBackups.lostFrom(cluster.control(), own)).stream()
                .filter(backup -> backup.id().equals(id) || backup.label().equals(Optional.of(id)))
                .findFirst();
    }

    private void acceptLoss(Outcome lost, ArchiveView view) {
        id = lost.id();
        String what = " the loss of backup " + id;
        if (!dryRun) {
            if (!yes) {
                Consent.require(output, "Would accept" + what + ".");
            }
            tellCluster();
            store.post("delete", "accepted" + what);
        }
        output.result(
                json(new Effect(0, List.of(), view.restorable())), (dryRun ? "Would accept" : "Accepted") + what + ".");
    }

    private void tellCluster() {
        if (store.from().isEmpty()) {
            try (Cluster cluster = store.cluster().connect()) {
                DoneBackups.giveUp(cluster.control(), id);
            }
        }
    }

    private record Effect(long bytesFreed, List<Span> lost, List<Span> kept) {}

    private static Effect effect(Deletion.Plan plan, Removal removal) {
        return new Effect(removal.bytes(), plan.givenUp(), plan.restorable());
    }

    /** Those that can be typed as a time of day, which means the end of a second. */
    private static long seconds(List<Span> spans) {
        return spans.stream()
                .mapToLong(span -> span.to().next().seconds() - span.from().seconds())
                .sum();
    }

    private static String describe(List<Span> lost) {
        return Times.wholeSeconds(lost) + (seconds(lost) == 0 ? "" : " (" + Units.count(seconds(lost), "second") + ")");
    }

    private BsonDocument json(Effect effect) {
        return Json.object(
                "id",
                id,
                "dryRun",
                dryRun,
                "bytesFreed",
                effect.bytesFreed(),
                "givenUp",
                StatusJson.spans(effect.lost()),
                "secondsGivenUp",
                seconds(effect.lost()),
                "restorable",
                StatusJson.spans(effect.kept()));
    }

    private String text(String verb, Effect effect) {
        return verb + " backup " + id + ", freeing " + Units.bytes(effect.bytesFreed())
                + ".\nGiven up with it: " + describe(effect.lost()) + "\nStill restorable: "
                + Times.wholeSeconds(effect.kept());
    }
}
