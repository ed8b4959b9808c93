package cutline.image;

import cutline.base.Failure;
import cutline.mongo.Server;
import org.bson.BsonArray;
import org.bson.BsonDocument;

/** The member's version of MongoDB, and what follows from it for reading. */
record Release(int major, int minor, int patch) {
    private static final int FIRST_SOUND_7_0 = 26;
    private static final int FIRST_SOUND_8_0 = 14;

    /** Throws {@link Failure} for a release that cannot resume a scan after a deleted record. */
    static Release of(Server server) {
        BsonDocument build = server.run(Server.ADMIN, Server.command("buildInfo"));
        BsonArray parts = build.getArray("versionArray");
        Release release = new Release(part(parts, 0), part(parts, 1), part(parts, 2));
        if (!release.resumesScans()) {
            throw new Failure(
                    "cannot back up MongoDB " + build.getString("version").getValue() + ": upgrade to 7.0."
                            + FIRST_SOUND_7_0 + ", 8.0." + FIRST_SOUND_8_0 + " or a later patch release");
        }
        return release;
    }

    boolean resumesScans() {
        return major == 7
                ? patch >= FIRST_SOUND_7_0
                : major > 7 && (major > 8 || minor > 0 || patch >= FIRST_SOUND_8_0);
    }

    boolean readsCappedAtSnapshot() {
        return major >= 8;
    }

    private static int part(BsonArray parts, int index) {
        return parts.get(index).asNumber().intValue();
    }
}
