package cutline.oplog;

import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Which collections a group's image and log hold. */
public final class Namespaces {
    /** Starts the name of a collection that a restore fills before it takes its real name. */
    public static final String STAGING_PREFIX = "cutline.staging.";

    /** Starts the name of the collection in {@code admin} by which a restore by files arms a group. */
    public static final String TRIPWIRE_PREFIX = "cutline.tripwire.";

    /** The update that arms a tripwire sets this field, which is the only thing in it that the log keeps. */
    public static final String FILLS_FIELD = "fills";

    /** Each of an undo's transactions writes to this collection of {@code admin}. */
    public static final String UNDO_FENCE = "cutline.undo";

    /** That write sets this field to the undo's id, a slash and anything. The log keeps the id. */
    public static final String UNDO_FIELD = "undo";

    /** The transaction of a restore of single documents writes to this collection of {@code admin}. */
    public static final String TICKETS = "cutline.tickets";

    /** Starts the name of the collection that holds a time series. */
    public static final String BUCKETS_PREFIX = "system.buckets.";

    /** A shard's table of the DDL commands that it is leading. */
    public static final String DDL_COORDINATORS = "config.system.sharding_ddl_coordinators";

    private static final Set<String> ADMIN = Set.of("system.users", "system.roles", "system.version");
    private static final Set<String> CONFIG = Set.of(
            "shards",
            "databases",
            "collections",
            "chunks",
            "tags",
            "settings",
            "version",
            "system.sharding_ddl_coordinators");

    private static final String ID = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
    /** A restore's fingerprint follows the prefix. Any other name with that prefix is a user's. */
    private static final Pattern STAGING = Pattern.compile(
            "(system\\.buckets\\.)?" + Pattern.quote(STAGING_PREFIX) + "([0-9a-f]{16}\\..*|lost\\." + ID + ")",
            Pattern.DOTALL);
    /** The server's own working collections, not all of which carry the {@code temp} option. */
    private static final Pattern TEMPORARY = Pattern.compile(
            "system\\.(buckets\\.)?resharding\\..*|(system\\.buckets\\.)?tmp\\.agg_out\\." + ID, Pattern.DOTALL);
    /** The same, but with so little to go by that a user's collection could match. */
    private static final Pattern PROBABLY_TEMPORARY =
            Pattern.compile("tmp\\w{5}\\.(renameCollection|convertToCapped\\..*)", Pattern.DOTALL);

    /** A load and a reshard name their working collection for the one that it is a copy of. */
    private static final Pattern NAMED_FOR_SOURCE = Pattern.compile("(system\\.(buckets\\.)?resharding|"
            + Pattern.quote(STAGING_PREFIX) + "[0-9a-f]{16})\\.(?<source>" + ID + ")");

    private static final Pattern BECOMING_CAPPED =
            Pattern.compile("tmp\\w{5}\\.convertToCapped\\.(?<name>.*)", Pattern.DOTALL);

    private Namespaces() {}

    /** Temporary and staging collections are backed up too, as a rename can make them real at any time. */
    public static boolean isBackedUp(String db, String collection) {
        return switch (db) {
            case "local" -> false;
            case "admin" -> ADMIN.contains(collection);
            case "config" -> CONFIG.contains(collection);
            default -> !collection.equals("system.profile");
        };
    }

    /** {@code namespace} is {@code DB.COLLECTION}. */
    public static boolean isBackedUp(String namespace) {
        int dot = namespace.indexOf('.');
        return dot > 0 && isBackedUp(namespace.substring(0, dot), namespace.substring(dot + 1));
    }

    /** Whether a collection that is backed up describes the cluster: its routing, views, accounts, version or DDL under way. */
    public static boolean isMetadata(String namespace) {
        return namespace.startsWith("config.") || namespace.startsWith("admin.") || namespace.endsWith(".system.views");
    }

    public static boolean isUserDatabase(String db) {
        return !db.equals("admin") && !db.equals("config") && !db.equals("local");
    }

    /** False for what is only the server's or a restore's means to an end. A time series' buckets count. */
    public static boolean isUserCollection(String db, String collection) {
        return isUserDatabase(db)
                && isBackedUp(db, collection)
                && !collection.equals("system.views")
                && !isScaffolding(collection);
    }

    private static boolean isScaffolding(String collection) {
        if (!collection.startsWith("tmp")
                && !collection.startsWith("system.")
                && !collection.startsWith(STAGING_PREFIX)) {
            return false; // Asked of every write.
        }
        return isStaging(collection) || TEMPORARY.matcher(collection).matches() || isProbablyTemporary(collection);
    }

    /** Whether the server fills {@code namespace} in order to rename it. */
    public static boolean isWorking(String namespace) {
        int start = namespace.indexOf('.') + 1;
        if (!namespace.startsWith("tmp", start) && !namespace.startsWith("system.", start)) {
            return false; // Asked of every write.
        }
        String collection = namespace.substring(start);
        return TEMPORARY.matcher(collection).matches() || isProbablyTemporary(collection);
    }

    /** Of a working collection. {@code moveCollection} and {@code unshardCollection} are reshards too. */
    public static boolean isResharding(String namespace) {
        return namespace.startsWith("system.resharding.", namespace.indexOf('.') + 1)
                || namespace.startsWith(BUCKETS_PREFIX + "resharding.", namespace.indexOf('.') + 1);
    }

    /** The collection that a load or a reshard copies into the one of this name. */
    public static Optional<UUID> sourceOf(String collection) {
        Matcher name = NAMED_FOR_SOURCE.matcher(collection);
        return name.matches() ? Optional.of(UUID.fromString(name.group("source"))) : Optional.empty();
    }

    /** Whether a rename from another database is copying into it. */
    public static boolean isArriving(String collection) {
        return isProbablyTemporary(collection)
                && !BECOMING_CAPPED.matcher(collection).matches();
    }

    /** Whether {@code $out} is filling it. */
    public static boolean isOutput(String collection) {
        return collection.contains("tmp.agg_out.")
                && TEMPORARY.matcher(collection).matches();
    }

    /** The collection that {@code convertToCapped} copies into the one of this name, or else the name itself. */
    public static String withoutConversion(String collection) {
        Matcher name = BECOMING_CAPPED.matcher(collection);
        return name.matches() ? name.group("name") : collection;
    }

    static boolean isProbablyTemporary(String collection) {
        return PROBABLY_TEMPORARY.matcher(collection).matches();
    }

    public static boolean isStaging(String collection) {
        return STAGING.matcher(collection).matches();
    }
}
