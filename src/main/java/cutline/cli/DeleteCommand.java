package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.LedgerState;
import cutline.archive.Span;
import cutline.base.Units;
import cutline.cli.input.Times;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.retention.Deletion;
import cutline.retention.Removal;
import cutline.store.ObjectStore;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "delete",
        description = "Delete one backup, unless others depend on it.",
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

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public void run() {
        try (ObjectStore opened = store.openToChange()) {
            Archive archive = new Archive(opened);
            Deletion deletion = new Deletion(archive, id.strip());
            LedgerState after = dryRun ? deletion.without(archive.contents()) : deletion.apply();
            Removal removal = dryRun
                    ? Removal.predictOfBackup(archive, after, deletion.id())
                    : Removal.ofBackup(archive, deletion.id());
            List<Span> spans = new ArchiveView(archive, after).window().spans();
            output.result(
                    Json.object(
                            "id",
                            deletion.id(),
                            "dryRun",
                            dryRun,
                            "bytesFreed",
                            removal.bytes(),
                            "restorable",
                            StatusJson.spans(spans)),
                    (dryRun ? "Would delete" : "Deleted") + " backup " + deletion.id() + ", freeing "
                            + Units.bytes(removal.bytes()) + ".\nStill restorable: "
                            + Times.wholeSeconds(spans));
        }
    }
}
