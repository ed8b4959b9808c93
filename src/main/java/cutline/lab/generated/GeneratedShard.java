package cutline.lab.generated;

import com.google.common.collect.Iterators;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.Layer;
import cutline.archive.Manifest;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fingerprint;
import cutline.bson.RawDocument;
import cutline.lab.generated.DrawnWrites.Hour;
import cutline.lab.generated.DrawnWrites.Write;
import cutline.run.Packing;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes the runs of one shard of a {@link GeneratedCluster}. Its memory grows by ten bytes with each document. */
final class GeneratedShard {
    private static final int RUN_BYTES = 32 << 20;
    /** A key, and room for bodies above the mean, so that each stretch of the base is one run. */
    private static final int BYTES_BESIDE_BODY = 32;

    private static final int THREADS = Budget.ofProcess().processors() + 1;
    private static final long BYTES_A_THREAD = 80 << 20;
    private static final int BYTES_A_DOCUMENT = 11;
    private static final int BYTES_A_WRITE = 20;

    private final ObjectStore store;
    private final ClusterShape shape;
    private final Group group;
    private final int inBase;
    private final DrawnWrites writes;
    private final ShardDocuments documents;

    GeneratedShard(ObjectStore store, ClusterShape shape, int shard) {
        this.store = store;
        this.shape = shape;
        this.group = ClusterShape.groupOf(shard);
        this.inBase = shape.documentsOf(shard);
        long most = DrawnWrites.mostDocuments(inBase, shape.layers(), StoreShape.Mix.UPDATES);
        requireMemory(most);
        this.writes = new DrawnWrites(shard, inBase, shape.layers(), StoreShape.Mix.UPDATES);
        this.documents = new ShardDocuments(shape, shard, (int) most);
    }

    GeneratedCluster.Part write() {
        List<Layer> layers = Parallel.map(THREADS, numbers(shape.layers()), _ -> writeNextLayer()).stream()
                .sorted(Comparator.comparing(Layer::oldest))
                .toList();
        return new GeneratedCluster.Part(shape, writeBase(), layers, expected());
    }

    static String keyOf(Group group, String name) {
        return Archive.groupFolder(group.id()) + "/generated/" + name;
    }

    static List<RunRef> putRuns(
            ObjectStore store, Group group, String name, Iterator<Version> sorted, Packing packing) {
        List<RunRef> runs = new ArrayList<>();
        RunWriter.cut(sorted, RUN_BYTES, packing)
                .forEachRemaining(run -> runs.add(run.storedAs()
                        .apply(put(store, keyOf(group, name + "-" + runs.size()), run.bytes()))));
        return runs;
    }

    static String putManifest(ObjectStore store, Group group, String name, List<RunRef> runs) {
        return put(store, keyOf(group, name + "-manifest"), Manifest.encode(runs));
    }

    /** The same options always give the same bytes, so an interrupted run can be repeated. */
    static String put(ObjectStore store, String key, byte[] bytes) {
        if (!store.create(key, bytes)) {
            throw new Refused(key + " was generated with other options, or by another release. Use an empty store");
        }
        return key;
    }

    private void requireMemory(long mostDocuments) {
        long needed = mostDocuments * BYTES_A_DOCUMENT
                + THREADS * (BYTES_A_THREAD + (long) DrawnWrites.hourly(inBase) * BYTES_A_WRITE);
        if (needed > Runtime.getRuntime().maxMemory()) {
            throw new Refused(
                    "this shard takes %s of memory to generate on %d processors. Set CUTLINE_JAVA_OPTS=-Xmx%dg"
                            .formatted(Units.bytes(needed), THREADS - 1, Math.ceilDiv(needed * 5 / 4, 1L << 30)));
        }
    }

    private Layer writeNextLayer() {
        Hour hour = writes.nextHour(ClusterTime.MAX);
        String name = "hour" + hour.number();
        List<RunRef> runs = putRuns(
                store, group, name, Iterators.transform(hour.writes().iterator(), this::logged), Packing.LARGE_LAYER);
        return GeneratedRecords.layer(hour, putManifest(store, group, name, runs), runs, 1);
    }

    private Version logged(Write write) {
        byte[] body = Revisions.logged(write, () -> documents.document(write.number(), write.generation()));
        return new Version(documents.key(write.number()), write.time(), 0, write.kind(), body);
    }

    private Base writeBase() {
        Stream<Version> catalog =
                Stream.concat(Stream.of(GeneratedRecords.image(shape.collection())), GeneratedRecords.featureVersion());
        List<RunRef> runs = putRuns(store, group, "catalog", catalog.sorted().iterator(), Packing.BASE);
        int each = RUN_BYTES / (documents.meanBytes() + BYTES_BESIDE_BODY);
        Parallel.map(THREADS, numbers(Math.ceilDiv(inBase, each)), stretch -> {
                    Iterator<Integer> numbers = IntStream.range(stretch * each, Math.min(inBase, (stretch + 1) * each))
                            .iterator();
                    return putRuns(
                            store, group, "base" + stretch, Iterators.transform(numbers, this::image), Packing.BASE);
                })
                .forEach(runs::addAll);
        return GeneratedRecords.base(group, putManifest(store, group, "base", runs), runs);
    }

    private Version image(int number) {
        return GeneratedRecords.image(documents.key(number), documents.document(number, 0));
    }

    private Expected expected() {
        Fingerprint all = IntStream.range(0, writes.count())
                .parallel()
                .filter(number -> !writes.isDeleted(number))
                .mapToObj(number -> Revisions.after(
                        documents.document(number, writes.generation(number)), number, writes.revision(number)))
                .map(document -> Fingerprint.NOTHING.with(RawDocument.of(document), false))
                .reduce(Fingerprint.NOTHING, Fingerprint::plus);
        return new Expected(
                all,
                Expected.cutNumbers(writes.count())
                        .map(number -> RawDocument.of(documents.id(number)).decode())
                        .toList());
    }

    private static List<Integer> numbers(int count) {
        return IntStream.range(0, count).boxed().toList();
    }
}
