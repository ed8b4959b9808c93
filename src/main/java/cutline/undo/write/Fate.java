package cutline.undo.write;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What an undo did with one document. */
public enum Fate {
    UPDATED('u'),
    REINSERTED('i'),
    REMOVED('d'),
    /** It was already as it should be. */
    UNCHANGED('='),
    /** {@code cutline forget} has recorded it. */
    ERASED('e'),
    /** Some fields were taken back, and others have been written since. */
    PARTLY_KEPT('p'),
    KEPT('k'),
    /** Another document holds one of its unique values, or clients keep it locked. The leader tries again once all the others are written. */
    POSTPONED('w');

    private static final Map<Byte, Fate> BY_CODE = Maps.uniqueIndex(List.of(values()), Fate::code);

    private final byte code;

    Fate(char code) {
        this.code = (byte) code;
    }

    public static Fate of(byte code) {
        return Objects.requireNonNull(BY_CODE.get(code));
    }

    /** As a receipt holds it. */
    public byte code() {
        return code;
    }

    public boolean isUndone() {
        return this == UPDATED || this == REINSERTED || this == REMOVED;
    }

    public boolean isConflict() {
        return this == PARTLY_KEPT || this == KEPT;
    }
}
