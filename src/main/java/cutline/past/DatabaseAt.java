package cutline.past;

/** One database at one time. The primary shard of a plain replica set's database is that set. */
public record DatabaseAt(String name, String primaryShard) {}
