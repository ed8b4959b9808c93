package cutline.oplog;

import cutline.base.Failure;

/** A restore is about to switch in documents that never went through the oplog, so the group needs a new image. */
public final class Unlogged extends Failure {
    Unlogged() {
        super("a restore by files brought in documents that are not in the oplog");
    }

    /** Such a restore says so by updating the one staging collection that it keeps in {@code admin}. */
    static boolean isAnnouncedBy(Entry entry) {
        return entry.op().equals("u") && entry.namespace().startsWith("admin." + Namespaces.STAGING_PREFIX);
    }
}
