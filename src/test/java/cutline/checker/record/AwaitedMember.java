package cutline.checker.record;

import java.time.Instant;

/** A member whose build stood still for a while, in a restore with {@code --wait-for all} that ran between these times. */
public record AwaitedMember(String address, Instant from, Instant until) {}
