package cutline.owner;

import cutline.archive.Archive;
import cutline.base.Damaged;
import cutline.base.Units;
import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.control.Control;
import cutline.control.Rows;
import cutline.control.Settings;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store's note of {@code --retain}. Old disks bring back the settings of their day, and a shorter span would then prune. */
public record StoredRetention(Control control, Archive archive) {
    private static final Logger LOG = LoggerFactory.getLogger(StoredRetention.class);

    /** @param retain what holds once any shortening has begun */
    public record Agreed(Duration retain) {}

    /** Only for a cluster that the store was found to belong to. Its disks may have gone back since, under a running agent. */
    public void note(LeadingGroup leading) {
        control.settings()
                .value(Rows.ONLY)
                .ifPresent(settings -> versions()
                        .update(
                                new Agreed(Duration.ZERO),
                                noted -> settings.agreedRetention().compareTo(noted.retain()) >= 0
                                                || hasEndOfLog(leading)
                                        ? new Agreed(settings.agreedRetention())
                                        : noted));
    }

    private boolean hasEndOfLog(LeadingGroup leading) {
        return archive.ledger()
                .read()
                .leadingGroup()
                .map(group -> archive.log(group.id()).tail().state().position())
                .filter(end -> leading.lineageOf(end).allowsDescent())
                .isPresent();
    }

    /** For whoever prunes, perhaps before the agents have noticed old disks. It saves nothing. */
    public Settings lengthen(Settings settings) {
        return noted().map(settings::retainingAtLeast).orElse(settings);
    }

    /** Before a cluster that has lost the end of the stored log goes on. It only ever lengthens. */
    void giveBack() {
        Optional<Duration> longer = noted().filter(span -> control.settings()
                .value(Rows.ONLY)
                .filter(settings -> span.compareTo(settings.agreedRetention()) > 0)
                .isPresent());
        longer.ifPresent(span -> {
            control.settings().update(Rows.ONLY, settings -> settings.retainingAtLeast(span));
            control.cappedTables()
                    .post(
                            "settings",
                            "agent",
                            "history is kept for " + Units.span(span) + ", as the store last had it");
        });
    }

    private Optional<Duration> noted() {
        try {
            return versions().last().map(last -> last.value().retain());
        } catch (Damaged lost) {
            LOG.warn("cannot tell how long history was last kept: {}", lost.getMessage());
            return Optional.empty();
        }
    }

    private Sequence<Agreed> versions() {
        return new Sequence<>(archive.store(), "retain", StoredForm.of(Agreed.class));
    }
}
