package cutline.mongo;

/** The server's error codes that Cutline acts on by name. */
public final class ErrorCodes {
    public static final int BAD_VALUE = 2;
    public static final int UNAUTHORIZED = 13;
    public static final int NAMESPACE_NOT_FOUND = 26;
    public static final int INDEX_NOT_FOUND = 27;
    public static final int CURSOR_NOT_FOUND = 43;
    public static final int ALREADY_INITIALIZED = 23;
    public static final int NAMESPACE_EXISTS = 48;
    public static final int TIME_LIMIT = 50;
    public static final int INVALID_OPTIONS = 72;
    public static final int COMMAND_NOT_FOUND = 59;
    public static final int NO_REPLICATION_ENABLED = 76;
    public static final int INDEX_OPTIONS_CONFLICT = 85;
    public static final int INDEX_KEY_SPECS_CONFLICT = 86;
    public static final int INVALID_REPLICA_SET_CONFIG = 93;
    public static final int NEW_REPLICA_SET_CONFIGURATION_INCOMPATIBLE = 103;
    public static final int LOCK_FAILED = 107;
    public static final int WRITE_CONFLICT = 112;
    public static final int CONFLICTING_OPERATION_IN_PROGRESS = 117;
    public static final int DOCUMENT_INVALID = 121;
    public static final int CAPPED_POSITION_LOST = 136;
    public static final int NOW_A_VIEW = 166;
    public static final int QUERY_PLAN_KILLED = 175;
    public static final int SNAPSHOT_TOO_OLD = 239;
    public static final int SNAPSHOT_UNAVAILABLE = 246;
    public static final int MOVE_PRIMARY_IN_PROGRESS = 319;
    public static final int UUID_MISMATCH = 361;
    public static final int CANNOT_DROP_SHARD_KEY_INDEX = 370;
    public static final int TOO_LARGE_FOR_CACHE = 388;
    public static final int MIXED_SCHEMA = 408;
    public static final int DUPLICATE_KEY = 11000;
    public static final int DATABASE_DIFFER_CASE = 13297;
    public static final int STALE_CONFIG = 13388;
    public static final int ROLE_EXISTS = 51002;
    public static final int USER_EXISTS = 51003;

    private ErrorCodes() {}
}
