package cutline.work;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Asks the kernel how long this process's threads have run, and how long they have waited for a processor. One thread uses it. */
final class ProcessorTime {
    private static final Splitter WORDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();
    private static final int ENOUGH_BYTES = 160;

    /** The first line of {@code /proc/stat} has a name and then ticks, of which the eighth are those that the hypervisor took. */
    private static final int STEAL = 8;

    private static final double MOST_STOLEN = 0.9;

    /** It wakes so often that on a busy machine its own waits would pass for work. */
    private final String ownThread =
            words("/proc/thread-self/stat").stream().findFirst().orElse("");

    private Duration ran = Duration.ZERO;
    private Map<String, Long> queuedNanos = Map.of();
    private long hostTicks;
    private long stolenTicks;

    /** Thread-seconds. */
    record Reading(double ran, double queued) {}

    /** Since the last call. A thread that has ended meanwhile takes its last wait with it. */
    Reading take() {
        Duration total = ProcessHandle.current().info().totalCpuDuration().orElse(ran);
        double seconds = total.minus(ran).toNanos() / 1e9;
        ran = total;
        double stolen = takeStolenShare();
        return new Reading(seconds, takeQueuedNanos() / 1e9 + seconds * stolen / (1 - stolen));
    }

    private long takeQueuedNanos() {
        Map<String, Long> now = new HashMap<>();
        long more = 0;
        for (String thread : Objects.requireNonNullElse(new File("/proc/self/task").list(), new String[0])) {
            List<String> counters = words("/proc/self/task/" + thread + "/schedstat");
            if (counters.size() > 1 && !thread.equals(ownThread)) {
                long nanos = Long.parseLong(counters.get(1));
                now.put(thread, nanos);
                more += Math.max(0, nanos - queuedNanos.getOrDefault(thread, 0L));
            }
        }
        queuedNanos = now;
        return more;
    }

    private double takeStolenShare() {
        List<String> counters = words("/proc/stat");
        if (counters.size() <= STEAL) {
            return 0;
        }
        long all = counters.subList(1, STEAL + 1).stream()
                .mapToLong(Long::parseLong)
                .sum();
        long stolen = Long.parseLong(counters.get(STEAL));
        double share = (double) (stolen - stolenTicks) / Math.max(1, all - hostTicks);
        hostTicks = all;
        stolenTicks = stolen;
        return Math.clamp(share, 0, MOST_STOLEN);
    }

    private static List<String> words(String file) {
        try (InputStream in = new FileInputStream(file)) {
            return WORDS.splitToList(new String(in.readNBytes(ENOUGH_BYTES), StandardCharsets.US_ASCII));
        } catch (IOException threadHasEnded) {
            return List.of();
        }
    }
}
