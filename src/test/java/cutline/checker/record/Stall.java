package cutline.checker.record;

/** Something that must happen in the end, and had not when the checker's patience ran out. */
public record Stall(String what) {}
