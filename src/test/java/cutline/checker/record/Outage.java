package cutline.checker.record;

import java.time.Instant;

/** One injected fault, from its start until its victim was well again. */
public record Outage(String kind, String victim, Instant from, Instant until, boolean tookMajority) {
    public boolean hitsStore() {
        return victim.equals("store") || victim.equals("all");
    }

    public boolean hitsMongoDb() {
        return !victim.equals("store") && !kind.contains("AGENT") && !kind.contains("STANDBY");
    }
}
