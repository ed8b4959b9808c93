package cutline.mongo;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import cutline.base.Failure;
import cutline.bson.Fields;
import java.util.List;

/** A server's version of MongoDB, and what follows from it. */
public record Release(int major, int minor, int patch) {
    private static final int FIRST_SOUND_7_0 = 26;
    private static final int FIRST_SOUND_8_0 = 14;
    /** The series whose oplog and catalog Cutline has been tested against. */
    private static final List<String> TESTED_SERIES = List.of("7.0", "8.0", "8.3");

    public static final String ADVICE =
            "Use a tested release: 7.0 from 7.0." + FIRST_SOUND_7_0 + ", 8.0 from 8.0." + FIRST_SOUND_8_0 + ", or 8.3.";

    public static Release of(Server server) {
        return parse(server.run(Server.ADMIN, Server.command("buildInfo"))
                .getString("version")
                .getValue());
    }

    /** Anything after the third number, as in {@code 8.0.23-4}, is left out. */
    public static Release parse(String version) {
        List<Integer> parts = Splitter.on(CharMatcher.inRange('0', '9').negate())
                .splitToStream(version)
                .limit(3)
                .map(Integer::valueOf)
                .toList();
        return new Release(parts.get(0), parts.get(1), parts.get(2));
    }

    /** The feature compatibility version in force, such as {@code 8.0}. Part-way through a change it is the lower one. */
    public static String featuresOf(Server leading) {
        return Fields.text(
                leading.find(Server.ADMIN, "system.version", Fields.of("_id", "featureCompatibilityVersion"))
                        .getFirst(),
                "version");
    }

    /** The release that a server behaves as at a feature compatibility version, such as {@code 7.0}. */
    public static Release ofFeatures(String version) {
        return parse(version + ".0");
    }

    public boolean isTested() {
        return isKnown() && resumesScans();
    }

    /** Whether Cutline can read this series' oplog and catalog. */
    public boolean isKnown() {
        return TESTED_SERIES.contains(major + "." + minor);
    }

    /** Throws {@link Failure} unless it {@link #isKnown}. What is misread would be stored as if it were right. */
    public void requireKnown() {
        if (!isKnown()) {
            throw new Failure("this release of Cutline does not know MongoDB " + this
                    + ", and stores nothing from it. Upgrade Cutline, or go back to one of "
                    + String.join(", ", TESTED_SERIES));
        }
    }

    /** Throws {@link Failure} for a release that is unknown, or cannot resume a scan after a deleted record. */
    public void requireCopyable() {
        requireKnown();
        if (!resumesScans()) {
            throw new Failure("cannot back up MongoDB " + this + ". " + ADVICE);
        }
    }

    public boolean readsCappedAtSnapshot() {
        return major >= 8;
    }

    public boolean createsTtlIndexOnCapped() {
        return major >= 8;
    }

    /** Whether a time series' {@code timeField} or {@code metaField} may start with {@code $}. */
    public boolean shardsDollarSeries() {
        return major < 8 || (major == 8 && minor == 0);
    }

    /** See {@link ViewlessSeries}. */
    boolean knowsRawData() {
        return major > 8 || (major == 8 && minor >= 3);
    }

    public boolean takesAutoIndexId() {
        return major < 8 || (major == 8 && minor < 2);
    }

    /** From 8.0 a shard will not do it alone. Before that, a router cannot pass it on through the write block. */
    public boolean convertsToCappedByRouter() {
        return major >= 8;
    }

    private boolean resumesScans() {
        return major == 7
                ? patch >= FIRST_SOUND_7_0
                : major > 7 && (major > 8 || minor > 0 || patch >= FIRST_SOUND_8_0);
    }

    @Override
    public String toString() {
        return major + "." + minor + "." + patch;
    }
}
