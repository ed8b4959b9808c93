package cutline.lab.generated;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Erasure;
import cutline.archive.Group;
import cutline.archive.Layer;
import cutline.archive.Manifest;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fingerprint;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.lab.generated.DrawnWrites.Hour;
import cutline.lab.generated.DrawnWrites.Write;
import cutline.lab.load.ShipmentDocuments;
import cutline.lab.load.Tollmere;
import cutline.run.Key;
import cutline.run.Packing;
import cutline.run.RunBytes;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * One replica set's base and hourly layers, of one collection of the load generator's shipments. It knows each final document
 * without folding.
 */
public final class GeneratedStore {
    public static final Group GROUP = new Group("g", "set", "set", Group.Role.REPLICA_SET);
    public static final CatalogEntry COLLECTION = new CatalogEntry(
            Tollmere.DATABASE,
            Tollmere.SHIPMENTS,
            new UUID(0x4000_0000_0000_4000L, Long.MIN_VALUE + 7),
            new BsonDocument(),
            Stream.of(
                            "{v: 2, key: {_id: 1}, name: '_id_'}",
                            "{v: 2, key: {tracking: 1}, name: 'tracking_1'}",
                            "{v: 2, key: {customer: 1, bookedAt: -1}, name: 'customer_1_bookedAt_-1'}")
                    .map(BsonDocument::parse)
                    .toList());

    private static final int STRIPES = 85;
    private static final long LARGE_GROUP_BYTES = 5L << 30;
    private static final int ERASED_ONE_IN = 5_000;
    private static final int THREADS = Math.max(8, Budget.ofProcess().threads(256 << 20));

    private final StoreShape shape;
    private final Tollmere data;
    private final DrawnWrites writes;

    private record Numbered(Key key, int number) {}

    /** Draws the traffic, and stores nothing yet. */
    public GeneratedStore(StoreShape shape) {
        this(shape, endOf(shape), _ -> {});
    }

    private GeneratedStore(StoreShape shape, ClusterTime until, Consumer<Hour> onHour) {
        this.shape = shape;
        Tollmere usual = Tollmere.of(shape.seed(), shape.documents()).with(shape.ids());
        this.data = shape.smallDocuments() ? usual.withShipmentBytes(400) : usual;
        this.writes = new DrawnWrites(shape.seed(), shape.documents(), shape.layers(), shape.mix());
        for (int hour = 0; hour < shape.layers(); hour++) {
            onHour.accept(writes.nextHour(until));
        }
    }

    /** The newest restorable time. */
    public ClusterTime end() {
        return endOf(shape);
    }

    public static ClusterTime endOf(StoreShape shape) {
        return DrawnWrites.end(shape.layers());
    }

    /** Documents are numbered from 0, deleted ones included. */
    public int count() {
        return writes.count();
    }

    public BsonValue id(int number) {
        return data.shipmentId(number);
    }

    public Key key(int number) {
        return Key.of(COLLECTION.uuid(), SortKey.of(id(number)));
    }

    /** Of those of these documents that exist at the {@link #end}, in any order. */
    public Fingerprint expected(IntStream numbers) {
        return numbers.parallel()
                .filter(number -> !writes.isDeleted(number) && !isErased(number))
                .mapToObj(number -> Fingerprint.NOTHING.with(
                        RawDocument.of(Revisions.after(
                                document(number, writes.generation(number)), number, writes.revision(number))),
                        false))
                .reduce(Fingerprint.NOTHING, Fingerprint::plus);
    }

    public Fingerprint expected() {
        return expected(IntStream.range(0, count()));
    }

    /** The documents that existed at {@code time} and have been written to since, as they were then. */
    public Fingerprint changedSince(ClusterTime time) {
        GeneratedStore then = new GeneratedStore(shape, time, _ -> {});
        return then.expected(IntStream.range(0, then.count())
                .filter(number -> then.writes.generation(number) != writes.generation(number)
                        || then.writes.revision(number) != writes.revision(number)));
    }

    /** Fills an empty store, which every reading command can then open. */
    public void writeTo(ObjectStore store) {
        writeTo(store, StoreLayout.plain(store, collection()));
    }

    /** The same with the feature version of MongoDB 8.0, without which a cluster refuses to restore it. */
    public void writeRestorableTo(ObjectStore store) {
        writeTo(
                store,
                StoreLayout.plain(store, collection()),
                GeneratedRecords.featureVersion().toList());
    }

    public void writeTo(ObjectStore store, StoreLayout layout) {
        writeTo(store, layout, List.of());
    }

    private void writeTo(ObjectStore store, StoreLayout layout, List<Version> besideCatalog) {
        Archive archive = new Archive(store);
        Base base = writeBase(layout, besideCatalog);
        // Drawn again, as keeping millions of writes would slow a benchmark's collector.
        List<Hour> hours = new ArrayList<>();
        GeneratedStore same = new GeneratedStore(shape, end(), hours::add);
        List<Layer> layers = Parallel.map(THREADS, hours, hour -> same.writeLayer(layout, hour));
        GeneratedRecords.commitLog(archive, GROUP, end(), layers, List.of());
        GeneratedRecords.commitBackup(archive, List.of(base));
        if (shape.hasErasure()) {
            List<BsonDocument> ids = IntStream.range(0, count())
                    .filter(this::isErased)
                    .mapToObj(number -> new BsonDocument("_id", id(number)))
                    .toList();
            archive.erasures()
                    .add(new Erasure(
                            List.of(), List.of(COLLECTION.uuid()), ids, ClusterTime.MIN, end(), end().instant()));
        }
    }

    private boolean isErased(int number) {
        return shape.hasErasure() && number % ERASED_ONE_IN == 1;
    }

    private CatalogEntry collection() {
        List<BsonDocument> indexes = new ArrayList<>(COLLECTION.indexes());
        shape.extraIndexes().forEach(index -> indexes.add(index.spec()));
        return new CatalogEntry(COLLECTION.db(), COLLECTION.name(), COLLECTION.uuid(), COLLECTION.options(), indexes);
    }

    private Base writeBase(StoreLayout layout, List<Version> besideCatalog) {
        Numbered[] all = IntStream.range(0, shape.documents())
                .parallel()
                .mapToObj(number -> new Numbered(key(number), number))
                .toArray(Numbered[]::new);
        if (shape.base() == StoreShape.Base.COMPACTED) {
            Arrays.parallelSort(all, Comparator.comparing(Numbered::key));
        }
        int documentBytes = document(0, 0).length + 100;
        boolean isLarge = (long) all.length * documentBytes > LARGE_GROUP_BYTES;
        int runBytes =
                shape.base() == StoreShape.Base.COMPACTED ? shape.runBytes() : shape.runBytes() / 8 * (isLarge ? 5 : 2);
        List<List<Numbered>> chunks = Lists.partition(
                Arrays.asList(all),
                shape.base() == StoreShape.Base.STRIPED ? Math.ceilDiv(all.length, STRIPES) : runBytes / documentBytes);
        RunBytes catalog = RunWriter.write(
                Stream.concat(layout.collections().stream().map(GeneratedRecords::image), besideCatalog.stream())
                        .sorted()
                        .toList());
        List<RunRef> runs = Lists.newArrayList(catalog.storedAs().apply(layout.put("catalog-0", catalog.bytes())));
        Parallel.map(
                        THREADS,
                        chunks,
                        chunk -> put(
                                layout,
                                "base" + chunk.getFirst().number(),
                                chunk.stream()
                                        .map(each -> GeneratedRecords.image(each.key(), document(each.number(), 0))),
                                runBytes,
                                shape.base() == StoreShape.Base.COMPACTED ? Packing.BASE : Packing.QUICK))
                .forEach(runs::addAll);
        return GeneratedRecords.base(GROUP, list(layout, "base", runs), runs);
    }

    private Layer writeLayer(StoreLayout layout, Hour hour) {
        String name = "hour" + hour.number();
        List<RunRef> runs = put(layout, name, hour.writes().map(this::logged), shape.runBytes(), Packing.LARGE_LAYER);
        return GeneratedRecords.layer(
                hour, list(layout, name, runs), runs, layout.collections().size());
    }

    private static List<RunRef> put(
            StoreLayout layout, String name, Stream<Version> versions, int runBytes, Packing packing) {
        List<RunRef> runs = new ArrayList<>();
        RunWriter.cut(versions.sorted().iterator(), runBytes, packing)
                .forEachRemaining(run -> runs.addAll(layout.putDocuments(name + "-" + runs.size(), run)));
        return runs;
    }

    private static String list(StoreLayout layout, String name, List<RunRef> runs) {
        return layout.put(name + "-manifest", Manifest.encode(runs));
    }

    private Version logged(Write write) {
        byte[] body = Revisions.logged(write, () -> document(write.number(), write.generation()));
        return new Version(key(write.number()), write.time(), 0, write.kind(), body);
    }

    private byte[] document(int number, int generation) {
        BsonDocument shipment = ShipmentDocuments.shipment(data, number + ((long) generation << 32))
                .append("_id", data.shipmentId(number));
        if (shape.smallDocuments()) {
            shipment.keySet().removeAll(List.of("items", "label", "notes"));
        }
        for (ExtraIndex index : shape.extraIndexes()) {
            index.addField(shipment, shape.seed() + number);
        }
        return RawDocument.of(shipment).copy();
    }
}
