package cutline.cli;

import cutline.archive.KeepPolicy;
import cutline.archive.KeptList;
import cutline.base.Units;
import cutline.cli.output.Json;
import cutline.control.BackupRules;
import cutline.control.Goals;
import cutline.control.Settings;
import cutline.monitor.Status;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** All that {@code init} sets, from the control tables and from the store, as commands show it. */
record SavedSettings(Goals goals, Settings settings, BackupRules rules, KeptList kept) {
    static Optional<SavedSettings> of(Status status) {
        return Optional.ofNullable(status.settings())
                .map(settings -> new SavedSettings(
                        status.objectives().goals(),
                        settings,
                        status.rules(),
                        status.stored().kept()));
    }

    /** The first line, which is all there is at the defaults. */
    String summary() {
        Settings.Shortening later = settings.shortening();
        return settings.store().describe() + ", kept " + Units.span(settings.retain())
                + (later == null ? "" : " (to be kept " + Units.span(later.retain()) + " from " + later.from() + ")")
                + ", schedule " + Objects.requireNonNullElse(settings.schedule(), "off");
    }

    /** By heading, whatever else is not at its default. */
    Map<String, String> details() {
        Map<String, String> details = new LinkedHashMap<>();
        KeptList.Shortening later = kept.shortening();
        if (!kept.policy().equals(KeepPolicy.NONE)) {
            details.put(
                    "Keeps",
                    kept.policy().describe()
                            + (later == null
                                    ? ""
                                    : " (from " + later.from() + ": "
                                            + later.policy().describe() + ")"));
        }
        if (goals.locksKept()) {
            details.put("Locks", "each kept backup, until it expires");
        }
        if (goals.recovery() != null) {
            details.put("Objective", Units.span(goals.recovery()));
        }
        if (goals.checkEvery() != null) {
            details.put("Self-check", "every " + Units.span(goals.checkEvery()));
        }
        if (!rules.excluded().isEmpty()) {
            details.put("Excluded", String.join(", ", rules.excluded()));
        }
        if (rules.fullCopy() != null) {
            details.put("Full copies", rules.fullCopy().schedule());
        }
        if (rules.bytesPerSecond() > 0) {
            details.put("Rate limit", Units.bytes(rules.bytesPerSecond()) + "/s for each group");
        }
        if (!rules.preferredTags().isEmpty()) {
            details.put("Prefers", rules.describeTags());
        }
        if (rules.protectedAs() != null) {
            details.put("Protected as", rules.protectedAs());
        }
        return details;
    }

    String describe(String between) {
        return summary()
                + details().entrySet().stream()
                        .map(detail -> between + detail.getKey() + ": " + detail.getValue())
                        .collect(Collectors.joining());
    }

    BsonDocument json() {
        KeepPolicy policy = kept.policy();
        BsonDocument tags = new BsonDocument();
        rules.preferredTags().forEach((name, value) -> tags.put(name, new BsonString(value)));
        // spotless:off
        return Json.object(
                "store", settings.store(),
                "endpoint", settings.store().endpoint(),
                "schedule", Objects.requireNonNullElse(settings.schedule(), "off"),
                "retainSeconds", settings.retain().toSeconds(),
                "objectiveSeconds", goals.recovery() == null ? null : goals.recovery().toSeconds(),
                "checkEverySeconds", goals.checkEvery() == null ? null : goals.checkEvery().toSeconds(),
                "keepDailySeconds", policy.daily().toSeconds(),
                "keepWeeklySeconds", policy.weekly().toSeconds(),
                "keepMonthlySeconds", policy.monthly().toSeconds(),
                "lock", goals.locksKept() ? "kept" : "off",
                "fullSchedule", rules.fullCopy() == null ? "auto" : rules.fullCopy().schedule(),
                "maxRate", rules.bytesPerSecond() == 0 ? null : rules.bytesPerSecond(),
                "preferTags", tags,
                "protect", rules.protectedAs(),
                "excluded", rules.excluded());
        // spotless:on
    }
}
