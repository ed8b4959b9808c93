package cutline.work;

import com.google.common.base.Ascii;

/** What a stretch of time went to. */
public enum Cause {
    /** Also waiting for a processor, or standing still because the process was stopped. */
    COMPUTING,
    STORE,
    /** The other members of its group. */
    PEERS,
    DISK,
    /** A {@code mongod} or {@code mongos}, or the whole host was not heard from. */
    SERVER,
    /** It has nothing to do until other machines finish. */
    OTHERS;

    public String label() {
        return Ascii.toLowerCase(name());
    }
}
