package cutline.checker.record;

import java.time.Instant;

/** One injected fault, from its start until its victim was well again. */
public record Outage(String kind, String victim, Instant from, Instant until, boolean tookMajority) {}
