package cutline.cli;

import cutline.archive.KeepPolicy;
import cutline.archive.KeptBackup;
import cutline.archive.KeptList;
import cutline.base.Units;
import java.time.Instant;
import java.util.List;

/** What a new {@link KeepPolicy} does to a store. Like a {@link RetentionChange}, a shorter one begins only after a grace. */
record KeepChange(KeptList saved, boolean hasBackups, KeepPolicy wanted, Instant now) {
    boolean needsConsent() {
        return shortens() && !wanted.keepsAsLongAs(saved.agreedPolicy());
    }

    KeptList applyTo(KeptList list) {
        if (!shortens()) {
            return list.withPolicy(wanted, null);
        }
        KeptList.Shortening pending = saved.shortening();
        Instant from = pending == null || needsConsent() ? now.plus(RetentionChange.GRACE) : pending.from();
        return list.withPolicy(saved.policy().max(wanted), new KeptList.Shortening(wanted, from));
    }

    String plan() {
        Instant from = now.plus(RetentionChange.GRACE);
        List<String> going = saved.backups().stream()
                .filter(backup -> saved.expiryOf(backup).isAfter(from)
                        && !saved.withPolicy(wanted, null).expiryOf(backup).isAfter(from))
                .map(KeptBackup::id)
                .toList();
        return "From " + from + " the store would keep " + wanted.describe() + " beyond the log, instead of "
                + saved.policy().describe()
                + ".\nThat gives up " + Units.count(going.size(), "kept backup")
                + (going.isEmpty() ? "" : " (" + Units.some(going) + ")")
                + " then, and others sooner than now.\nUntil then nothing goes early, and the old values take it back.";
    }

    private boolean shortens() {
        return hasBackups && !wanted.keepsAsLongAs(saved.policy());
    }
}
