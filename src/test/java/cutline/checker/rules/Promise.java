package cutline.checker.rules;

/** The rows of docs/promises.md that the checker holds a history against. */
public enum Promise {
    EXACT_TIME("Every majority-acknowledged write at or before T is present, and none after T"),
    FENCE("Only the current holder's writes are kept, and a stale holder's are rejected"),
    ONE_OPERATION("At most one backup or restore runs, and a conflicting command is refused with the reason"),
    COMPLETES("With a majority of every group up, work is delayed but completes"),
    MAJORITY_LOSS("With a majority of a group lost, a backup is marked failed within 75 s"),
    HOURLY("An hourly backup reads no collection, and the agents copy none without cause"),
    ONE_OUTCOME("The first outcome stands for ever"),
    RESTORE("A restore reports success at exactly T or reports failure"),
    UNDO("The time that a restore names for undoing it holds every write that it undid"),
    UNDONE_OR_LISTED("After an undo every damaged document is undone once, or listed with cause"),
    LATER_WRITES("An undo loses no other write"),
    EVERY_MEMBER("Every member of a shard holds what its primary holds, and only a missed restore makes one exit"),
    BUILD_TOGETHER("Members that reach each other divide a restore by files, whatever a third does"),
    CONFIG_REBUILD("A rebuild of the config group loses no acknowledged write on a shard, and copies no shard"),
    REBUILD("A rebuild loses only the lost shard's unlogged writes, lists what that tears, and applies no write twice"),
    STORE_ALONE("The store alone restores into a new cluster"),
    LIVE_DATA("Outside a restore, the cluster holds what its clients wrote"),
    KEPT("What was confirmed as saved stays restorable until it expires"),
    EXPIRES("History older than --retain goes"),
    HISTORY("history lists each version of a document with its time"),
    CHANGES("changes --bad counts each write that did the damage once"),
    DIFF("diff lists exactly the documents that differ between two times"),
    ERASED("No command gives back a forgotten document, and each gives back the others"),
    VERIFY("verify finds nothing in an undamaged store"),
    DRILL("A drill restores just what its shard owned, finds no difference in an undamaged store, and leaves nothing"),
    OPEN("What is opened has just the documents that a client read at that time, and leaves nothing"),
    ENDS("Under a fault that lasts, a restore ends by itself and leaves no writes blocked without need"),
    GREEN("What is offered can be read, and status tells when it cannot"),
    READS("A read fails only for a fault of what it needs, and names that"),
    OWN_HISTORY("A copy of the cluster stands back from the original's store"),
    TIME_OF_DAY("A time of day that a wrong clock skipped is refused"),
    INTERFACE("Exit statuses and JSON are as documented");

    private final String words;

    Promise(String words) {
        this.words = words;
    }

    @Override
    public String toString() {
        return name() + " (" + words + ")";
    }
}
