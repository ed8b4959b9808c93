package cutline.archive;

import cutline.base.ClusterTime;

/** A running restore's claim on everything needed from {@code time} on. */
public record Pin(String operation, ClusterTime time) {}
