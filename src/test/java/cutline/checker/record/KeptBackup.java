package cutline.checker.record;

import org.bson.BsonTimestamp;

/** The time of a backup that {@code --keep-daily} or {@code --keep} keeps for longer than any run lasts. */
public record KeptBackup(BsonTimestamp time) {}
