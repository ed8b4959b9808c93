package cutline.checker.act;

import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.KeptBackup;
import cutline.checker.record.LockedBackup;
import cutline.checker.record.Operation;
import cutline.checker.record.Times;
import java.util.List;
import org.bson.BsonTimestamp;

/** Backups under {@code init --lock kept}. A run that has one ends with a wipe of the bucket. */
public record LockedBackups(Backups backups) {
    /** The agents lock it later, among the next steps and their faults. */
    public void takeOne() {
        terminal().insist("init", "--lock", "kept", "--yes");
        int before = all().size();
        terminal().until("a kept backup to be done and read", this::tryOne, count -> count > before);
    }

    public List<LockedBackup> all() {
        return history().all(LockedBackup.class);
    }

    public void awaitLocks() {
        List<String> ids = all().stream().map(LockedBackup::id).toList();
        terminal()
                .until(
                        ids + " to be locked",
                        () -> terminal().run("status"),
                        status -> status.rows("locks").stream()
                                .map(lock -> Command.text(lock, "backup"))
                                .toList()
                                .containsAll(ids));
    }

    private int tryOne() {
        terminal().awaitIdle();
        backups.camera().betweenPictures(() -> {
            Operation backup = terminal().follow(terminal().run("backup", "--keep", "1y"), false);
            if (backup.isDone()) {
                BsonTimestamp time = Times.parse(backup.outcome().text("time"));
                history().add(new KeptBackup(time));
                backups.camera()
                        .tryAllOfBackup(backup.id(), time)
                        .filter(picture -> picture.staging().isEmpty())
                        .ifPresent(picture -> history().add(new LockedBackup(backup.id(), picture)));
            }
        });
        return all().size();
    }

    private Terminal terminal() {
        return backups.terminal();
    }

    private History history() {
        return backups.history();
    }
}
