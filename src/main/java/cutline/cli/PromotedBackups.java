package cutline.cli;

import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.Refused;
import cutline.cli.output.Output;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.mongo.Failovers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The work of {@code promote --store}. It comes before the promotion, which the command or its login may not outlast. The agents
 * then take the first backup as soon as the standby has ended, as they do for any tick that had to wait.
 *
 * @param before the settings that the standby had
 * @param dueFrom the last tick, for as long as the first backup is owed
 */
record PromotedBackups(Control control, Optional<Settings> before, Instant dueFrom) {
    private static final Duration MISSED_TICKS = Duration.ofDays(7);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(50);

    /** @param init the arguments of the {@code init} command that checks and saves the store */
    static PromotedBackups arrange(Control control, Output output, List<String> init) {
        Optional<Settings> before = Failovers.outlast(() -> control.settings().value(Rows.ONLY));
        if (Main.run(output.err(), output.err(), init.toArray(String[]::new)) != ExitStatus.DONE) {
            throw new Refused("nothing was promoted, as --store cannot be used; correct it, or leave it out");
        }
        return Failovers.outlast(() -> {
            Row<Settings> saved = control.settings().get(Rows.ONLY).orElseThrow();
            Instant dueFrom = saved.readAt().minus(MISSED_TICKS);
            control.settings().update(Rows.ONLY, settings -> settings.after(dueFrom));
            return new PromotedBackups(control, before, dueFrom);
        });
    }

    /** After a promotion that did not happen, unless another has and the backups have begun. */
    void withdraw() {
        Failovers.outlast(() -> {
            before.ifPresentOrElse(
                    old -> control.settings().update(Rows.ONLY, now -> now.keepLog() ? now : old),
                    () -> control.settings().deleteIf(Rows.ONLY, now -> !now.keepLog()));
            return before;
        });
    }

    /** So that the operator's next command finds the backup running. */
    void awaitStart(Clock clock) {
        Duration start = clock.uptime();
        try {
            while (dueFrom.equals(control.requireSettings().lastTick())
                    && clock.since(start).compareTo(PATIENCE) < 0) {
                clock.sleep(POLL);
            }
        } catch (MongoException _) {
            // The source's users may lack this login. The agents need nothing more from it.
        }
    }
}
