package cutline.image;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.base.Parallel;
import cutline.lab.load.ShipmentDocuments;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.store.MemoryStore;
import cutline.store.StoreUnavailable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * What a copy costs the member and the agent, beside a scan such as mongodump makes. Arguments: a folder for the member, the
 * number of 1 KB documents, {@code ORDERED} or {@code RANDOM}, and steps. The store throws documents away.
 */
public final class CopyBenchmark {
    private static final int BATCH = 1000;
    private static final int WRITERS = 6;
    private static final int LARGEST_KEPT_BYTES = 1 << 20;

    private final Node member;
    private final Rig rig;
    private final Tollmere data;
    private final MongoCollection<BsonDocument> shipments;

    private CopyBenchmark(Node member, Rig rig, Tollmere data) {
        this.member = member;
        this.rig = rig;
        this.data = data;
        this.shipments = member.client()
                .getDatabase(Tollmere.DATABASE)
                .getCollection(Tollmere.SHIPMENTS, BsonDocument.class)
                .withWriteConcern(WriteConcern.W1);
    }

    public static void main(String[] arguments) {
        Tollmere data = Tollmere.of(1, Integer.parseInt(arguments[1])).with(Tollmere.Ids.valueOf(arguments[2]));
        ClusterSpec spec = ClusterSpec.replicaSet().members(1).cacheMb(512).withoutLogins();
        try (LocalCluster cluster = LocalCluster.start(spec, Path.of(arguments[0]));
                Rig rig = new Rig(cluster.config().primary())) {
            CopyBenchmark benchmark = new CopyBenchmark(cluster.config().primary(), rig, data);
            benchmark.insert(IntStream.range(0, data.shipments()).boxed().toList());
            Arrays.stream(arguments).skip(3).forEach(benchmark::take);
        }
    }

    private void take(String step) {
        String backup = UUID.randomUUID().toString();
        Forgetful store = new Forgetful();
        switch (step) {
            case "scan" ->
                time(
                        step,
                        () -> shipments
                                .withDocumentClass(RawBsonDocument.class)
                                .find()
                                .forEach(_ -> {}));
            case "copy" -> time(step, () -> rig.copy(member, store, backup, 0));
            case "scatter" -> scatter();
            case "takeover" -> {
                store.roomForRuns.set(runsOfACopy() * 9 / 10);
                assertThatThrownBy(() -> rig.copy(member, store, backup, 0)).isInstanceOf(StoreUnavailable.class);
                store.roomForRuns.set(Integer.MAX_VALUE);
                store.firstRunAfter = null;
                store.watch.reset().start();
                time(step, () -> rig.copy(member, store, backup, 0));
                System.out.println("  its first run was stored after " + store.firstRunAfter);
            }
            default -> throw new IllegalArgumentException("no step is called " + step);
        }
    }

    private int runsOfACopy() {
        Forgetful store = new Forgetful();
        rig.copy(member, store, UUID.randomUUID().toString(), 0);
        return Integer.MAX_VALUE - store.roomForRuns.get();
    }

    /** Deletes 1% of the documents and inserts them again, which moves them to the end of storage. */
    private void scatter() {
        List<Integer> moved = new SplittableRandom()
                .ints(data.shipments() / 100, 0, data.shipments())
                .distinct()
                .boxed()
                .toList();
        Parallel.forEach(
                WRITERS,
                Lists.partition(moved, BATCH),
                batch -> shipments.deleteMany(
                        Filters.in("_id", Lists.transform(batch, number -> data.shipmentId(number)))));
        insert(moved);
    }

    private void insert(List<Integer> numbers) {
        Parallel.forEach(
                WRITERS,
                Lists.partition(numbers, BATCH),
                batch -> shipments.insertMany(
                        Lists.transform(batch, number -> ShipmentDocuments.shipment(data, number))));
        member.admin(new Document("fsync", 1));
    }

    private void time(String step, Runnable work) {
        double gigabytes = data.shipments() * (double) data.shipmentBytes() / 1e9;
        double ofMember = memberSeconds();
        double own = ownSeconds();
        Stopwatch watch = Stopwatch.createStarted();
        work.run();
        System.out.printf(
                "%-8s %5.1f s; core-s for each GB of the collection: member %.1f, reader %.1f%n",
                step,
                watch.elapsed().toMillis() / 1e3,
                (memberSeconds() - ofMember) / gigabytes,
                (ownSeconds() - own) / gigabytes);
    }

    private double memberSeconds() {
        Document used = member.admin(new Document("serverStatus", 1)).get("extra_info", Document.class);
        return (used.getLong("user_time_us") + used.getLong("system_time_us")) / 1e6;
    }

    private static double ownSeconds() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    }

    private static final class Forgetful extends MemoryStore {
        final AtomicInteger roomForRuns = new AtomicInteger(Integer.MAX_VALUE);
        final Stopwatch watch = Stopwatch.createUnstarted();
        volatile @Nullable Duration firstRunAfter;

        @Override
        public synchronized boolean putIfAbsent(String key, byte[] bytes) {
            if (bytes.length <= LARGEST_KEPT_BYTES) {
                return super.putIfAbsent(key, bytes);
            }
            if (roomForRuns.getAndDecrement() <= 0) {
                throw new StoreUnavailable("the benchmark ended this turn", null);
            }
            firstRunAfter = Objects.requireNonNullElseGet(firstRunAfter, watch::elapsed);
            return super.putIfAbsent(key, new byte[1]);
        }
    }
}
