package cutline.agent;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.List;

/**
 * Keeps the agent's heap in proportion to what it holds. Left alone, the serial collector fills the old generation with
 * garbage up to the whole memory budget before its first full collection, and only a full collection resizes anything. So
 * this asks for one when the old generation has grown severalfold, and for a tight one when a burst of work is over.
 */
public final class HeapTrimmer {
    private static final Duration INTERVAL = Duration.ofSeconds(5);
    private static final Duration IDLE_CPU_TIME = INTERVAL.dividedBy(5);
    private static final long IDLE_HEAP_BYTES = 48L << 20;
    private static final int LOOKS_IN_AN_INTERVAL = 50;
    private static final long LEAST_COLLECTED_BYTES = 160L << 20;
    private static final int TIMES_WHAT_SURVIVED = 3;
    private static final String MIN_FREE = "MinHeapFreeRatio";
    private static final String MAX_FREE = "MaxHeapFreeRatio";
    private static final String TIGHT_PERCENT = "15";

    private HeapTrimmer() {}

    public static void start() {
        Thread.ofPlatform().daemon().name("heap-trimmer").start(HeapTrimmer::run);
    }

    private static void run() {
        // Of the heap's pools, only the old generation supports thresholds.
        List<MemoryPoolMXBean> oldGeneration = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
                .toList();
        try {
            while (true) {
                Duration before = cpuTime();
                for (int look = 0; look < LOOKS_IN_AN_INTERVAL; look++) {
                    Thread.sleep(INTERVAL.dividedBy(LOOKS_IN_AN_INTERVAL));
                    if (oldGeneration.stream().anyMatch(HeapTrimmer::isMostlyGarbage)) {
                        System.gc();
                    }
                }
                boolean idle = cpuTime().minus(before).compareTo(IDLE_CPU_TIME) < 0;
                if (idle && Runtime.getRuntime().totalMemory() > IDLE_HEAP_BYTES) {
                    trim();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean isMostlyGarbage(MemoryPoolMXBean pool) {
        long survived = pool.getCollectionUsage().getUsed();
        return pool.getUsage().getUsed() > Math.max(LEAST_COLLECTED_BYTES, TIMES_WHAT_SURVIVED * survived);
    }

    private static void trim() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        String minFree = jvm.getVMOption(MIN_FREE).getValue();
        String maxFree = jvm.getVMOption(MAX_FREE).getValue();
        jvm.setVMOption(MIN_FREE, "0");
        jvm.setVMOption(MAX_FREE, TIGHT_PERCENT);
        System.gc();
        jvm.setVMOption(MAX_FREE, maxFree);
        jvm.setVMOption(MIN_FREE, minFree);
    }

    private static Duration cpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
