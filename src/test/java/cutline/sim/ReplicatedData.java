package cutline.sim;

import cutline.restore.files.member.MemberServer.TripwireDocument;
import java.util.HashMap;
import java.util.Map;

/**
 * What one member holds, as far as a restore by files is concerned. The maps are by restore.
 *
 * @param liveFrom the restore whose staging collection has the live name; empty before the first
 */
record ReplicatedData(
        Map<String, Documents> staging, Map<String, TripwireDocument> tripwires, String liveFrom, Documents live) {
    static final ReplicatedData ORIGINAL = new ReplicatedData(Map.of(), Map.of(), "", Documents.EXACT);

    enum Documents {
        /** All that replication brings. */
        WITNESSES,
        EXACT,
        /** Wrong in a way that only the digest shows. */
        ALTERED,
        /** Wrong in a way that a count shows. */
        INCOMPLETE
    }

    enum Kind {
        STAGE,
        BRAKE,
        ARM,
        /** It is dropped and created again. */
        EMPTY_STAGING,
        LOAD,
        RENAME,
        DROP_STAGING,
        DROP_TRIPWIRE,
        /** A client writes to staging. */
        STRAY_WRITE,
        OTHER
    }

    /** An oplog entry. No two have the same {@code time}. */
    record Entry(int time, int term, Kind kind, String restore) {}

    TripwireDocument tripwire(String restore) {
        return tripwires.getOrDefault(restore, TripwireDocument.ABSENT);
    }

    boolean cannotApply(Entry entry) {
        return entry.kind() == Kind.ARM && tripwire(entry.restore()) == TripwireDocument.WITH_BALLAST;
    }

    boolean isSlowToApply(Entry entry) {
        return entry.kind() == Kind.BRAKE && tripwire(entry.restore()) != TripwireDocument.WITHOUT_BALLAST;
    }

    ReplicatedData after(Entry entry) {
        String restore = entry.restore();
        return switch (entry.kind()) {
            case STAGE -> with(restore, Documents.WITNESSES, TripwireDocument.WITH_BALLAST);
            case RENAME ->
                staging.containsKey(restore)
                        ? new ReplicatedData(changed(staging, restore, null), tripwires, restore, staging.get(restore))
                        : this;
            case EMPTY_STAGING -> withStaging(restore, Documents.WITNESSES);
            // An insert does not mend a document that is there already.
            case LOAD ->
                staging.getOrDefault(restore, Documents.WITNESSES) == Documents.WITNESSES
                        ? withStaging(restore, Documents.EXACT)
                        : this;
            // Files that go in later replace it.
            case STRAY_WRITE ->
                staging.get(restore) == Documents.EXACT ? withStaging(restore, Documents.ALTERED) : this;
            case DROP_STAGING -> new ReplicatedData(changed(staging, restore, null), tripwires, liveFrom, live);
            case DROP_TRIPWIRE -> withTripwires(changed(tripwires, restore, null));
            case BRAKE, ARM, OTHER -> this;
        };
    }

    ReplicatedData with(String restore, Documents documents, TripwireDocument tripwire) {
        return new ReplicatedData(
                changed(staging, restore, documents), changed(tripwires, restore, tripwire), liveFrom, live);
    }

    private ReplicatedData withStaging(String restore, Documents documents) {
        return new ReplicatedData(changed(staging, restore, documents), tripwires, liveFrom, live);
    }

    ReplicatedData withTripwires(Map<String, TripwireDocument> others) {
        return new ReplicatedData(staging, others, liveFrom, live);
    }

    private static <V> Map<String, V> changed(Map<String, V> map, String key, V value) {
        Map<String, V> copy = new HashMap<>(map);
        copy.compute(key, (_, _) -> value);
        return copy;
    }
}
