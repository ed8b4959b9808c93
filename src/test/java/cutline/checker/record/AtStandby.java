package cutline.checker.record;

/** A command or a stall of the standby, which the rules about the source must not take for its own. */
public record AtStandby(Record event) {}
