package cutline.cli;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import cutline.cli.input.Amounts;
import cutline.cli.input.WrongUsage;
import cutline.control.BackupRules;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code init} that say when, how fast and from where the agents copy the database. */
final class FullCopyOptions {
    @Option(
            names = "--full-schedule",
            paramLabel = "'DAY HH:MM'|CRON|auto",
            description = "When to copy everything again, in UTC. Default: auto, a week after the last time.")
    @Nullable
    String schedule;

    @Option(
            names = "--max-rate",
            paramLabel = "SIZE|off",
            description = "The most that each group reads in a second, in backups that the agents start. Default: off.")
    @Nullable
    String rate;

    @Option(
            names = "--prefer-tag",
            paramLabel = "NAME=VALUE|off",
            split = ",",
            description = "Copy from members with this replica set tag, where one is well. May be repeated.")
    @Nullable
    List<String> tags;

    /** Throws {@link WrongUsage} for what cannot be read. */
    BackupRules applyTo(BackupRules rules, Instant now) {
        return new BackupRules(
                        schedule == null ? rules.fullCopy() : fullCopy(schedule, rules.fullCopy(), now),
                        rate == null ? rules.bytesPerSecond() : Amounts.isOff(rate) ? 0 : Amounts.bytes(rate),
                        tags == null ? rules.preferredTags() : parse(tags),
                        rules.keep(),
                        rules.excluded())
                .protecting(rules.protectedAs());
    }

    /** A new schedule counts from now, so that it owes no copy for the past. */
    private static BackupRules.@Nullable FullCopy fullCopy(
            String typed, BackupRules.@Nullable FullCopy old, Instant now) {
        if (Ascii.equalsIgnoreCase(typed.strip(), "auto")) {
            return null;
        }
        String cron = InitCommand.cron(typed);
        if (cron == null) {
            throw new WrongUsage(
                    "full copies cannot be turned off, but they can be rare: --full-schedule '0 2 1 1 *' is yearly");
        }
        return old != null && old.schedule().equals(cron) ? old : new BackupRules.FullCopy(cron, now);
    }

    private static Map<String, String> parse(List<String> typed) {
        Map<String, String> parsed = new TreeMap<>();
        if (typed.size() == 1 && Amounts.isOff(typed.getFirst())) {
            return parsed;
        }
        for (String tag : typed) {
            List<String> parts =
                    Splitter.on(CharMatcher.anyOf("=:")).limit(2).trimResults().splitToList(tag);
            if (parts.size() != 2 || parts.contains("")) {
                throw new WrongUsage("--prefer-tag takes NAME=VALUE, like use=backup, not '" + tag + "'");
            }
            if (parsed.put(parts.getFirst(), parts.getLast()) != null) {
                throw new WrongUsage(
                        "--prefer-tag names " + parts.getFirst() + " twice, and a member must have every tag");
            }
        }
        return parsed;
    }
}
