package cutline.checker.record;

/** A member whose TTL monitor was stopped before a restore by files, so that its shard alone had to be loaded. */
public record StoppedExpiry(String member, boolean stayedStopped) {}
