package cutline.checker.record;

/** A read at a time of day that cluster time jumped over. */
public record SkippedSecond(Command read) {}
