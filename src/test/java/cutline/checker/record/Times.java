package cutline.checker.record;

import java.time.Instant;
import org.bson.BsonTimestamp;

/** Cluster times as the command line spells them. */
public final class Times {
    private static final int LAST_INCREMENT = -1;

    private Times() {}

    public static BsonTimestamp parse(String text) {
        String[] halves = text.split(",", 2);
        return new BsonTimestamp(Integer.parseUnsignedInt(halves[0]), Integer.parseUnsignedInt(halves[1]));
    }

    public static BsonTimestamp endOfSecond(BsonTimestamp time) {
        return new BsonTimestamp(time.getTime(), LAST_INCREMENT);
    }

    public static String spell(BsonTimestamp time) {
        return time.getInc() == LAST_INCREMENT ? second(time).toString() : time.getTime() + "," + time.getInc();
    }

    public static Instant second(BsonTimestamp time) {
        return Instant.ofEpochSecond(time.getTime());
    }

    public static boolean isBefore(BsonTimestamp one, BsonTimestamp other) {
        return one.compareTo(other) < 0;
    }
}
