package cutline.index;

import cutline.bson.Field;

/** Turns text into what an index holds for it, which sorts by its bytes. */
@FunctionalInterface
interface Collation {
    /** Where there is no server to ask. The bytes depend on the library that the server was built with. */
    Collation UNKNOWN = _ -> {
        throw new NotWritable("text under a collation");
    };

    /** Both are strings. */
    Field keyOf(Field text);
}
