package cutline.restore.files;

import cutline.work.WorkKind;

/**
 * Where one group is in filling its staging collections by files. No group waits for another, but for a config shard.
 *
 * <pre>
 * REQUESTING -> DEFINING   the members have been told what to build, and go on with that until ADOPTING
 * DEFINING   -> LOADING    the leader has created staging, and it now has the indexes that are being written
 * LOADING    -> BUILDING   the collections that no group writes are loaded
 *            -> FINISHING  the same, and this group has nothing to write
 * BUILDING   -> QUEUED     one member has its files, and staging has only the indexes that they hold
 *            -> GIVING_UP  no files can be built or trusted, or a restart would harm a member
 * QUEUED     -> ADOPTING   no restart would harm a member. A config shard first waits for all others to be past ADOPTING
 *            -> GIVING_UP  one would
 * ADOPTING   -> FINISHING  the members have taken their files, and the tripwire is armed
 *            -> GIVING_UP  too few could
 * GIVING_UP  -> FINISHING  no member can take files any more, and staging holds none on any of them
 * FINISHING  -> READY      what was not taken as files is loaded, and the server has built the other indexes
 * </pre>
 *
 * <p>The holder saves each state in its lease before it acts on it. So a successor repeats only that state's work, and a
 * replaced holder can be in no state that its successor has not been through.
 */
public enum GroupState {
    REQUESTING,
    DEFINING,
    LOADING,
    BUILDING,
    QUEUED,
    ADOPTING,
    GIVING_UP,
    FINISHING,
    READY;

    /** The members record their builds and restarts themselves. */
    WorkKind work() {
        return switch (this) {
            case REQUESTING -> WorkKind.PREPARING;
            case DEFINING, LOADING -> WorkKind.DEFINING;
            case GIVING_UP, FINISHING -> WorkKind.FINISHING;
            default -> WorkKind.WAITING;
        };
    }

    boolean isBefore(GroupState other) {
        return compareTo(other) < 0;
    }
}
