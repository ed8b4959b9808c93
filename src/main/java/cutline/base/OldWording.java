package cutline.base;

/**
 * The sentences by which release 0.3.1 and earlier told causes apart. They are read only where a record lacks its typed cause,
 * because such an agent wrote or rewrote it. Those agents still go by them, so a new record's text must keep them too.
 */
public final class OldWording {
    /** These begin a member's note. */
    public static final String WAITING_FOR_STORE = "waiting for the store: ";

    public static final String BUILD_CRASHED = "its build has crashed ";

    /** Ends the cause of a failed attempt. */
    public static final String DIED = " died or lost contact";

    /** All of the reason why a member takes no files. */
    public static final String ENCRYPTED = "it encrypts its files, and Cutline writes only plain ones";

    /** These begin a withdrawal's reason. */
    public static final String BY_OPERATOR = "by ";

    public static final String IN_KEPT_BACKUP = "in the kept backup ";
    public static final String OF_RESTORED_DOCUMENTS = "the documents of restore ";

    /** Ends a withdrawal's reason. */
    public static final String OF_AMBIGUOUS_UPDATES = " has a document whose update the oplog leaves ambiguous";

    private OldWording() {}

    /** Stands in the message of each failed call to that store. */
    public static String blaming(String store) {
        return " in " + store + ": ";
    }
}
