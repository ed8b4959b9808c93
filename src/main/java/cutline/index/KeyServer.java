package cutline.index;

import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;

/** A mongod of the group for which files are built. It says what keys documents have, and stores nothing. Thread-safe. */
@FunctionalInterface
public interface KeyServer {
    /** With it, each index that needs a server is given up. */
    KeyServer NONE = _ -> Optional.empty();

    /**
     * All that an {@code aggregate} command's cursor has. It waits out an outage, as every member must come to the same files.
     *
     * @return empty if the server refuses the command
     */
    Optional<List<byte[]>> aggregate(BsonDocument command);
}
