package cutline.checker.record;

import org.bson.BsonTimestamp;

/** The time of the day's first backup, which {@code --keep-daily} keeps for longer than any run lasts. */
public record KeptBackup(BsonTimestamp time) {}
