package cutline.agent;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Hands memory back once a burst of work is over. A busy agent is fastest with a roomy heap, and the serial collector
 * shrinks one only in a full collection, as far as its two free ratios allow.
 */
public final class HeapTrimmer {
    private static final Duration INTERVAL = Duration.ofSeconds(5);
    private static final Duration IDLE_CPU_TIME = INTERVAL.dividedBy(5);
    private static final long IDLE_HEAP_BYTES = 48L << 20;
    private static final String MIN_FREE = "MinHeapFreeRatio";
    private static final String MAX_FREE = "MaxHeapFreeRatio";
    private static final String TIGHT_PERCENT = "15";

    private HeapTrimmer() {}

    public static void start() {
        Thread.ofPlatform().daemon().name("heap-trimmer").start(HeapTrimmer::run);
    }

    private static void run() {
        try {
            while (true) {
                Duration before = cpuTime();
                Thread.sleep(INTERVAL);
                boolean idle = cpuTime().minus(before).compareTo(IDLE_CPU_TIME) < 0;
                if (idle && Runtime.getRuntime().totalMemory() > IDLE_HEAP_BYTES) {
                    trim();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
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
