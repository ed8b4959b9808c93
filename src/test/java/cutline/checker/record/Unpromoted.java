package cutline.checker.record;

import org.bson.BsonTimestamp;

/** A promotion after which the cluster was still a standby, and the source's {@code list} just afterwards. */
public record Unpromoted(BsonTimestamp time, Command request, Command list) {}
