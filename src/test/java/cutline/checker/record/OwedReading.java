package cutline.checker.record;

/** An export, with no fault under way, at a time that Cutline offers. It may not fail. */
public record OwedReading(String why, Reading reading) {}
