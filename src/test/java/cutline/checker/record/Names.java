package cutline.checker.record;

import java.util.List;

/** The checker's databases and collections. */
public final class Names {
    /** Its collections keep their names, so a past snapshot of them can always be read. */
    public static final String STEADY = "steady";
    /** Its collections come, go and are renamed. */
    public static final String CHURN = "churn";

    public static final String PARCELS = STEADY + ".parcels";
    public static final String SCANS = STEADY + ".scans";
    public static final String DEPOTS = STEADY + ".depots";
    public static final String ACCOUNTS = STEADY + ".accounts";
    /** Sharded by a field that updates change, so documents move between shards. */
    public static final String ROUTES = STEADY + ".routes";
    /** Large documents, as many as {@code --megabytes} asks for. */
    public static final String PHOTOS = STEADY + ".photos";
    /** It has a default collation, and its ranges move only during the rewinds that are meant to meet that. */
    public static final String LABELS = STEADY + ".labels";
    /** Written only while a restore runs. */
    public static final String LATE = STEADY + ".late";
    /** It lasts for one bad deploy. */
    public static final String ORDERS = "shop.orders";

    public static final List<String> BUSY = List.of(PARCELS, SCANS, DEPOTS, ACCOUNTS, ROUTES, PHOTOS, LABELS);
    public static final List<String> WITHOUT_MONEY = List.of(PARCELS, SCANS, DEPOTS, ROUTES, PHOTOS, LABELS);
    public static final List<String> STEADY_COLLECTIONS =
            List.of(PARCELS, SCANS, DEPOTS, ACCOUNTS, ROUTES, PHOTOS, LABELS, LATE);

    private Names() {}

    public static boolean isSteady(String namespace) {
        return namespace.startsWith(STEADY + ".");
    }

    public static boolean isStaging(String namespace) {
        return namespace.startsWith(".cutline.staging.", namespace.indexOf('.'));
    }
}
