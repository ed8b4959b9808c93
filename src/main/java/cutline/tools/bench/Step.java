package cutline.tools.bench;

import com.google.common.base.Ascii;

/** Something that is timed. */
public enum Step {
    /** A full backup of a cluster at rest. Always run, since the others need it. */
    BACKUP(true),
    /** Another, by agents that have compiled their code by now. */
    BACKUP_AGAIN(true),
    /** The next backup, after the writes. */
    HOURLY(false),
    STATUS(false),
    LIST(false),
    GET(false),
    HISTORY(false),
    VERIFY(true),
    /** Undoing a bad update of one shipment in a hundred. */
    REWIND(false),
    /** Undoing a bad update of one shipment in ten, by whichever route the command chooses. */
    RESTORE_AUTO(false),
    /** Undoing all the writes. */
    REWIND_LOG(false),
    /** Loading everything as it was at a second after the writes. */
    RESTORE_TIME(true),
    /** Loading everything from the full backup, with no log. */
    RESTORE(true),
    /** The same second as {@link #RESTORE_TIME}, by files, with the members restarting in turn. */
    FILES_TIME(true),
    /** The full backup by files, into the emptied cluster, as mongorestore does. */
    FILES(true),
    /** A full backup under steady writes, whose latency is compared with that before it. */
    BACKUP_BUSY(true);

    private final boolean movesAllData;

    Step(boolean movesAllData) {
        this.movesAllData = movesAllData;
    }

    boolean movesAllData() {
        return movesAllData;
    }

    @Override
    public String toString() {
        return Ascii.toLowerCase(name()).replace('_', '-');
    }
}
