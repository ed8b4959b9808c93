package cutline.store.server;

import java.time.Duration;

/** What a {@link FaultyStoreProxy} does to a call. */
public sealed interface Fault {
    Fault BUSY = new Answer(503, "SlowDown");
    Fault FORBIDDEN = new Answer(403, "AccessDenied");
    Fault FULL = new Answer(507, "InsufficientStorage");
    Fault CONFLICT = new Answer(409, "ConditionalRequestConflict");
    Fault NONE = Wire.INTACT;
    /** The store gets half of the body, and then both connections close. */
    Fault CUT_UPLOAD = Wire.UPLOAD_CUT;
    /** The store gets a body with one bit changed. */
    Fault CORRUPT_UPLOAD = Wire.UPLOAD_CORRUPTED;
    /** The store does the work, and the client's connection closes with no answer. */
    Fault LOSE_REPLY = Wire.REPLY_LOST;
    /** The client gets half of the answer's body. */
    Fault CUT_REPLY = Wire.REPLY_CUT;
    /** The client gets a 200 with no length and no body, as from a hop that ends its answers by closing. */
    Fault EMPTY_REPLY = Wire.REPLY_EMPTIED;
    /** The client gets the answer's head alone. */
    Fault HEAD_ONLY = Wire.BODY_LOST;
    /** The client gets the whole answer, and then its connection closes with no notice. */
    Fault HANG_UP = Wire.HUNG_UP;
    /** The call waits until its rule is closed. Then it reaches the store, even if its client has gone. */
    Fault HOLD = Wire.HELD;

    static Fault delay(Duration duration) {
        return new Delay(duration);
    }

    /** The store never sees the call. */
    record Answer(int status, String code) implements Fault {}

    record Delay(Duration duration) implements Fault {}

    enum Wire implements Fault {
        INTACT,
        UPLOAD_CUT,
        UPLOAD_CORRUPTED,
        REPLY_LOST,
        REPLY_CUT,
        REPLY_EMPTIED,
        BODY_LOST,
        HUNG_UP,
        HELD
    }
}
