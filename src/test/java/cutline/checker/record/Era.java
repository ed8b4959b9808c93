package cutline.checker.record;

/** The clients' record starts afresh from this state: after seeding, and after each restore. */
public record Era(Mark start) {}
