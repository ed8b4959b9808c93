package cutline.checker.record;

import java.time.Instant;

/** A client's command that changed a staging collection, or may have. */
public record Intrusion(String command, Instant sent) {}
