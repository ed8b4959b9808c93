package cutline.index;

import cutline.bson.BsonOutput;
import cutline.bson.Field;
import java.nio.ByteBuffer;
import org.bson.BsonType;

/** Reads and copies the values of fields without decoding them. */
final class RawValues {
    private RawValues() {}

    /** Equal for equal bytes, whatever the fields are named. */
    static ByteBuffer of(Field field) {
        return ByteBuffer.wrap(field.bytes(), field.valueStart(), field.end() - field.valueStart());
    }

    /** Begins a field with an ASCII name, whose value must follow. */
    static void startField(BsonOutput out, BsonType type, String name) {
        out.put(type.getValue());
        for (int at = 0; at < name.length(); at++) {
            out.put(name.charAt(at));
        }
        out.put(0);
    }

    static void put(BsonOutput out, String name, Field value) {
        startField(out, value.type(), name);
        out.put(value.bytes(), value.valueStart(), value.end());
    }

    static boolean hasDottedName(Field field) {
        for (int at = field.start() + 1; at < field.valueStart(); at++) {
            if (field.bytes()[at] == '.') {
                return true;
            }
        }
        return false;
    }
}
