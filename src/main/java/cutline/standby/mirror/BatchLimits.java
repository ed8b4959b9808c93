package cutline.standby.mirror;

import cutline.base.Budget;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;

/**
 * How many documents a step patches at once. Each may have a page of its own, which must stay in the server's cache from
 * its read to its write, or it comes from the disk twice. A batch's reads come one after another, so only more batches hide
 * a slow disk. See journal/standby-speed.md.
 */
record BatchLimits(int keys, int atOnce) {
    /** A page takes up to 128 KB once it is decompressed, and writers stall when a fifth of the cache is dirty. */
    private static final long CACHE_FOR_A_DOCUMENT = 512 << 10;

    private static final int LEAST_KEYS = 64;
    private static final int MOST_KEYS = 250;
    private static final int MOST_AT_ONCE = Math.clamp(Budget.shareOfProcess(1) / (16 << 20), CopyWriter.LANES, 32);

    static BatchLimits of(Endpoint primary) {
        long bytes = primary.run(Server.ADMIN, Server.command("serverStatus"))
                .getDocument("wiredTiger")
                .getDocument("cache")
                .getNumber("maximum bytes configured")
                .longValue();
        long documents = bytes / CACHE_FOR_A_DOCUMENT;
        int keys = Math.clamp(documents / CopyWriter.LANES, LEAST_KEYS, MOST_KEYS);
        return new BatchLimits(keys, Math.clamp(documents / keys, CopyWriter.LANES, MOST_AT_ONCE));
    }
}
