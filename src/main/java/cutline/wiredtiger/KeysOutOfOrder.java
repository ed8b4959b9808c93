package cutline.wiredtiger;

import cutline.base.Failure;

/** A table was given a key that does not come after the one before it. */
public final class KeysOutOfOrder extends Failure {
    private final boolean duplicate;

    KeysOutOfOrder(String file, boolean duplicate) {
        super("cannot write table file " + file + ": " + (duplicate ? "a key came twice" : "keys came out of order"));
        this.duplicate = duplicate;
    }

    public boolean isDuplicate() {
        return duplicate;
    }
}
