package cutline.checker.record;

/** A member that ended by itself, with the first fatal line of its log. It is then given an empty disk. */
public record Crash(String member, String cause, boolean hadOldDisk) {}
