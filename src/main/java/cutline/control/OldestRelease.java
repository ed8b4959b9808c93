package cutline.control;

import java.util.List;

/** The oldest release whose agents may run beside these, as they do during an upgrade. */
public final class OldestRelease {
    static final String NAME = "0.3.1";

    /** As an operation's {@link Operation#leastWriter}, it keeps out an older agent that starts after the order. */
    public static final int WRITER_VERSION = 3;

    /** The last feature that it gained. Its version cannot tell, as that still says 0.3.0. */
    static final String NEWEST_FEATURE = "undo with sealed ids";

    /** Its commands and agents look for these in every heartbeat. Ours take them for granted. */
    public static final List<String> FEATURES = List.of(
            "--protect",
            "--label and --keep",
            "store identity",
            "a protected sealing key",
            "standby",
            "undo of patterns and deletes",
            NEWEST_FEATURE,
            "plan of an undo",
            "comparison with a store",
            "this release's forget",
            "restore/block-budget",
            "restore/patterns",
            "times-inside-ddl",
            "s3:// stores",
            "file:// stores",
            "az:// stores",
            "gs:// stores");

    private OldestRelease() {}
}
