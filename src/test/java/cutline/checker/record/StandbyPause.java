package cutline.checker.record;

import org.bson.BsonDocument;

/** The status of a standby that has paused unasked, and the source's {@code list} just afterwards. */
public record StandbyPause(BsonDocument status, Command list) {}
