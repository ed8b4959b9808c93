package cutline.owner;

import cutline.archive.Archive;
import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.control.BackupRules;
import cutline.control.Control;
import cutline.control.Goals;
import cutline.control.Rows;
import cutline.control.Settings;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The store's note of what {@code init} saved, for whoever has lost the cluster or its config group. */
public record StoredSettings(Archive archive) {
    private static final Noted DAMAGED = new Noted(null, Duration.ZERO, BackupRules.NONE, Goals.NONE);

    /** @param schedule null for none */
    public record Noted(@Nullable String schedule, Duration retain, BackupRules rules, Goals goals) {}

    public Optional<Noted> read() {
        return last().map(Sequence.Numbered::value).filter(noted -> !noted.equals(DAMAGED));
    }

    public void note(Control control) {
        control.settings().value(Rows.ONLY).ifPresent(settings -> note(settings, control.rules(), Goals.of(control)));
    }

    public void note(Settings settings, BackupRules rules, Goals goals) {
        note(new Noted(settings.schedule(), settings.agreedRetention(), rules, goals));
    }

    /** One that loses a race is noted at the next call. */
    public void note(Noted settings) {
        Optional<Sequence.Numbered<Noted>> last = last();
        if (last.filter(known -> known.value().equals(settings)).isEmpty()) {
            versions().create(last.map(known -> known.index() + 1).orElse(0L), settings);
        }
    }

    private Optional<Sequence.Numbered<Noted>> last() {
        return versions().last(_ -> Optional.of(DAMAGED));
    }

    private Sequence<Noted> versions() {
        return new Sequence<>(archive.store(), "settings", StoredForm.of(Noted.class));
    }
}
