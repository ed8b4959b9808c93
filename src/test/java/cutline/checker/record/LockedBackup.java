package cutline.checker.record;

/** A backup that was taken with {@code --keep} under {@code --lock kept}, and so must outlast a wipe of its bucket. */
public record LockedBackup(String id, Picture picture) {}
