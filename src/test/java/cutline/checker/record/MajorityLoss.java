package cutline.checker.record;

import java.time.Instant;

/** A backup that could not have finished, the moment a group lost two of three members, and the answer meanwhile. */
public record MajorityLoss(String group, Instant lost, Command outcome) {}
