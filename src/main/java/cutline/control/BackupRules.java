package cutline.control;

import com.google.common.base.Joiner;
import cutline.archive.KeepPolicy;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What {@code init} saves beside the {@link Settings}. It has a row of its own, as agents of an earlier release rewrite
 * that one without the fields that they do not know.
 *
 * @param fullCopy null for a full copy whenever the last is a week old
 * @param bytesPerSecond each group's limit in the backups that agents start, or 0 for none
 * @param preferredTags the members that have all of these replica set tags get the first offer of a backup
 * @param keep what a new store starts with; a store's own {@link cutline.archive.KeptList} is what counts
 * @param excluded likewise a copy of the store's {@link cutline.archive.Exclusions}
 * @param protectedAs the name that a whole restore must give, if any
 * @param leastWriter keeps release 0.2.1 from rewriting the row without that name
 */
public record BackupRules(
        @Nullable FullCopy fullCopy,
        long bytesPerSecond,
        Map<String, String> preferredTags,
        KeepPolicy keep,
        List<String> excluded,
        @Nullable String protectedAs,
        @Nullable Integer leastWriter) {

    private static final int KNOWS_PROTECTION = 2;

    public static final BackupRules NONE = new BackupRules(null, 0, Map.of(), KeepPolicy.NONE, List.of());

    /** {@code schedule} is a cron expression in UTC, whose ticks count after {@code since}. */
    public record FullCopy(String schedule, Instant since) {}

    public BackupRules(
            @Nullable FullCopy fullCopy,
            long bytesPerSecond,
            Map<String, String> preferredTags,
            KeepPolicy keep,
            List<String> excluded) {
        this(fullCopy, bytesPerSecond, preferredTags, keep, excluded, null, null);
    }

    public BackupRules protecting(@Nullable String name) {
        return new BackupRules(
                fullCopy, bytesPerSecond, preferredTags, keep, excluded, name, name == null ? null : KNOWS_PROTECTION);
    }

    public BackupRules storing(KeepPolicy policy, List<String> names) {
        return new BackupRules(fullCopy, bytesPerSecond, preferredTags, policy, names, protectedAs, leastWriter);
    }

    public String describeTags() {
        return Joiner.on(", ").withKeyValueSeparator('=').join(preferredTags);
    }
}
