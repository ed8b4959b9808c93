package cutline.store;

import cutline.base.Parallel;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Times the calls that Cutline makes, on the store given as {@code s3://BUCKET ENDPOINT}. It cleans up after itself. */
public final class StoreBenchmark {
    private static final int MIB = 1 << 20;
    private static final byte[] LINK = StoreContract.randomBytes(1, 1024);
    private static final byte[] RUN = StoreContract.randomBytes(2, 16 * MIB);
    private static final int LINKS = 5000;
    private static final int RUNS = 32;
    private static final int THREADS = 8;

    private StoreBenchmark() {}

    public static void main(String[] args) {
        try (ObjectStore store = Stores.open(StoreAddress.parse(args[0] + "/" + UUID.randomUUID(), args[1]))) {
            for (String pass : List.of("warm-up", "measured")) {
                System.out.println(pass);
                measure(store);
                store.each(store.list(""), object -> {
                    store.delete(object.key());
                    return true;
                });
            }
        }
    }

    private static void measure(ObjectStore store) {
        latency("PUT 1 KiB", LINKS, i -> store.putIfAbsent("links/" + i, LINK));
        latency("GET 1 KiB", LINKS, i -> store.require("links/" + i));
        latency("LIST 1 of 5,000", 500, _ -> store.list("links/", 1));
        for (int threads : new int[] {1, THREADS}) {
            String runs = "runs/" + threads + "/";
            throughput("PUT 16 MiB", threads, RUNS, RUN.length, i -> store.putIfAbsent(runs + i, RUN));
            throughput(
                    "GET 1 MiB range",
                    threads,
                    RUNS * 64,
                    MIB,
                    i -> store.getRange(runs + i % RUNS, i / RUNS % 16 * (long) MIB, MIB));
        }
        latency("GET 8 KiB range", LINKS, i -> store.getRange("runs/1/" + i % RUNS, i * 3001L, 8192));
    }

    private static void latency(String name, int calls, IntConsumer call) {
        double[] millis = new double[calls];
        for (int i = 0; i < calls; i++) {
            long start = System.nanoTime();
            call.accept(i);
            millis[i] = (System.nanoTime() - start) / 1e6;
        }
        Arrays.sort(millis);
        System.out.printf("  %-28s median %.2f ms, p99 %.2f ms%n", name, millis[calls / 2], millis[calls * 99 / 100]);
    }

    private static void throughput(String name, int threads, int calls, long bytesEach, IntConsumer call) {
        long start = System.nanoTime();
        Parallel.forEach(threads, IntStream.range(0, calls).boxed().toList(), call::accept);
        double seconds = (System.nanoTime() - start) / 1e9;
        System.out.printf("  %-28s %.0f MB/s%n", name + ", " + threads + " at once", calls * bytesEach / 1e6 / seconds);
    }
}
