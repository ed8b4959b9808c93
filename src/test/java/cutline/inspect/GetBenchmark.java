package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.kit.Lab;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.LocalStore;
import cutline.past.ClusterAt;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times the real commands, each in a new JVM, at the end of a week of layers with 20 ms added to every store call. */
class GetBenchmark {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int RUNS = Integer.getInteger("runs", 20);
    private static final ClusterTime LAST = ClusterTime.of(SyntheticWeek.START + SyntheticWeek.SECONDS, 0);

    @ParameterizedTest
    @CsvSource({"100000, _id", "1000000, _id", "100000, depot", "1000000, depot"})
    void getAndHistory(int documents, String shardKey) throws IOException {
        MemoryStore week = new MemoryStore();
        new SyntheticWeek(new Archive(week), documents, shardKey, 3).store();
        week.resetCounts();
        ClusterAt cluster = ClusterAt.of(new Archive(week).view(), LAST);
        List<BsonValue> id = List.of(new BsonInt32(documents / 100 * 31));
        assertThat(new Lookup(
                                cluster,
                                cluster.collectionHolding("a", "parcels", id).orElseThrow())
                        .find(id))
                .hasSize(1);
        System.out.printf(
                "%d documents by %s: one get makes %d requests for %s%n",
                documents, shardKey, week.requests(), Units.bytes(week.bytesRead()));
        LocalStore store = LAB.store();
        try (ObjectStore real = Stores.open(StoreAddress.parse(store.url(), store.endpoint()));
                FaultyStoreProxy proxy = new FaultyStoreProxy(store.endpoint())) {
            real.each(week.list(""), object -> real.create(object.key(), week.require(object.key())));
            proxy.inject(_ -> true, Fault.delay(Duration.ofMillis(20)));
            for (String command : System.getProperty("commands", "get").split(",", -1)) {
                time(command, documents, store, proxy);
            }
        }
    }

    private static void time(String command, int documents, LocalStore store, FaultyStoreProxy proxy) {
        Random random = new Random(1);
        List<Long> millis = new ArrayList<>();
        int before = proxy.exchanges().size();
        for (int run = 0; run < RUNS; run++) {
            String id = String.valueOf(random.nextInt(documents));
            Cli.Result result = LAB.cli()
                    .run(command, "a.parcels", "--id", id, "--from", store.url(), "--endpoint", proxy.endpoint());
            assertThat(result.succeeded().out()).contains(id);
            millis.add(result.elapsed().toMillis());
        }
        millis.sort(null);
        System.out.printf(
                "%d documents: %s takes %d ms at p50 and %d ms at p95, with %d requests%n",
                documents,
                command,
                millis.get(RUNS / 2),
                millis.get(Math.ceilDiv(RUNS * 95, 100) - 1),
                (proxy.exchanges().size() - before) / RUNS);
    }
}
