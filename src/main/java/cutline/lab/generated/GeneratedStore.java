package cutline.lab.generated;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Epoch;
import cutline.archive.Erasure;
import cutline.archive.Group;
import cutline.archive.Layer;
import cutline.archive.Layers;
import cutline.archive.LogState;
import cutline.archive.Manifest;
import cutline.archive.Outcome;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.bson.Fingerprint;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.chain.ChainWriter;
import cutline.fold.CatalogEntry;
import cutline.lab.load.ShipmentDocuments;
import cutline.lab.load.Tollmere;
import cutline.run.Key;
import cutline.run.RunBytes;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * One replica set's base and hourly layers, of one collection of the load generator's shipments. Half the updates go to
 * scattered hot documents and half to recent ones, both by Zipf's law. It knows each final document without folding.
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

    private static final ClusterTime START = ClusterTime.of(1_790_000_000, 1);
    private static final double WRITES_PER_DOCUMENT_AND_HOUR = 0.018;
    private static final long SCATTER = 2_147_483_659L;
    private static final int ROUTE_STOPS = 5;
    private static final int STRIPES = 85;
    private static final long LARGE_GROUP_BYTES = 5L << 30;
    private static final int ERASED_ONE_IN = 5_000;
    private static final int THREADS = Math.max(8, Budget.ofProcess().threads(256 << 20));
    private static final List<String> STATUSES = List.of("booked", "collected", "in transit", "at depot", "delivered");

    private final StoreShape shape;
    private final Tollmere data;
    /** By document: how often it has been written whole, and updated since. */
    private final int[] generations;

    private final int[] revisions;
    private final BitSet deleted = new BitSet();
    private int count;

    private record Write(int number, ClusterTime time, Kind kind, int generation, int revision) {}

    private record Numbered(Key key, int number) {}

    /** Draws the traffic, and stores nothing yet. */
    public GeneratedStore(StoreShape shape) {
        this(shape, endOf(shape), _ -> {});
    }

    private GeneratedStore(StoreShape shape, ClusterTime until, Consumer<List<Write>> onHour) {
        this.shape = shape;
        Tollmere usual = Tollmere.of(shape.seed(), shape.documents()).with(shape.ids());
        this.data = shape.smallDocuments() ? usual.withShipmentBytes(400) : usual;
        int writes = (int) Math.ceil(shape.documents() * WRITES_PER_DOCUMENT_AND_HOUR);
        this.generations = new int[shape.documents() + writes * shape.layers()];
        this.revisions = new int[generations.length];
        this.count = shape.documents();
        SplittableRandom random = new SplittableRandom(shape.seed());
        for (int hour = 0; hour < shape.layers(); hour++) {
            List<Write> layer = new ArrayList<>();
            for (int i = 0; i < writes; i++) {
                ClusterTime time = ClusterTime.of(START.seconds() + 1 + hour * 3600L + i * 3600L / writes, i + 1);
                if (!time.isAfter(until)) {
                    layer.add(draw(random, time));
                }
            }
            onHour.accept(layer);
        }
    }

    /** The newest restorable time. */
    public ClusterTime end() {
        return endOf(shape);
    }

    public static ClusterTime endOf(StoreShape shape) {
        return ClusterTime.of(START.seconds() + 1 + shape.layers() * 3600L, 0);
    }

    /** Documents are numbered from 0, deleted ones included. */
    public int count() {
        return count;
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
                .filter(number -> !deleted.get(number) && !isErased(number))
                .mapToObj(number -> Fingerprint.NOTHING.with(
                        RawDocument.of(document(number, generations[number], revisions[number])), false))
                .reduce(Fingerprint.NOTHING, Fingerprint::plus);
    }

    public Fingerprint expected() {
        return expected(IntStream.range(0, count));
    }

    /** The documents that existed at {@code time} and have been written to since, as they were then. */
    public Fingerprint changedSince(ClusterTime time) {
        GeneratedStore then = new GeneratedStore(shape, time, _ -> {});
        return then.expected(IntStream.range(0, then.count)
                .filter(number -> then.generations[number] != generations[number]
                        || then.revisions[number] != revisions[number]));
    }

    /** Fills an empty store, which every reading command can then open. */
    public void writeTo(ObjectStore store) {
        writeTo(store, StoreLayout.plain(store, collection()));
    }

    /** The same with the feature version of MongoDB 8.0, without which a cluster refuses to restore it. */
    public void writeRestorableTo(ObjectStore store) {
        CatalogEntry versions = new CatalogEntry(
                "admin",
                "system.version",
                new UUID(1, 1),
                new BsonDocument(),
                COLLECTION.indexes().subList(0, 1));
        BsonDocument version = Fields.of("_id", "featureCompatibilityVersion", "version", "8.0");
        Key key = Key.of(versions.uuid(), SortKey.of(version.getString("_id")));
        writeTo(store, StoreLayout.plain(store, collection()), List.of(image(versions), image(key, version)));
    }

    public void writeTo(ObjectStore store, StoreLayout layout) {
        writeTo(store, layout, List.of());
    }

    private void writeTo(ObjectStore store, StoreLayout layout, List<Version> besideCatalog) {
        Archive archive = new Archive(store);
        archive.ledger().register(GROUP);
        Base base = writeBase(layout, besideCatalog);
        // Drawn again, as keeping millions of writes would slow a benchmark's collector.
        List<List<Write>> hours = new ArrayList<>();
        GeneratedStore same = new GeneratedStore(shape, end(), hours::add);
        List<Layer> layers = Parallel.map(
                THREADS,
                IntStream.range(0, hours.size()).boxed().toList(),
                hour -> same.writeLayer(layout, hour, hours.get(hour)));
        ChainWriter<LogState, RunRef> log = archive.log(GROUP.id()).takeOver(1, "log");
        log.commit(log.state().with(new Epoch(1, START, end(), List.of(), null), null, 0), List.of(), List.of());
        long nextLink = archive.log(GROUP.id()).tail().index() + 1;
        archive.layers(GROUP.id())
                .takeOver(1, "layers")
                .commit(Layers.EMPTY.absorbing(nextLink, end(), layers), List.of(), List.of());
        archive.begin("first");
        archive.decide(new Outcome("first", START, null, START.instant(), true, 0, 0, 0, List.of(base)));
        if (shape.hasErasure()) {
            List<BsonDocument> ids = IntStream.range(0, count)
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

    private Write draw(SplittableRandom random, ClusterTime time) {
        StoreShape.Mix mix = shape.mix();
        while (true) {
            int choice = random.nextInt(100);
            if (choice < mix.inserts) {
                return new Write(count++, time, Kind.INSERT, 0, 0);
            }
            boolean deletes = choice >= mix.inserts + mix.updates + mix.replacements;
            int number = deletes ? random.nextInt(count) : hotOrRecent(random);
            if (choice >= mix.inserts + mix.updates && !deletes) {
                Kind kind = deleted.get(number) ? Kind.INSERT : Kind.REPLACE;
                deleted.clear(number);
                revisions[number] = 0;
                return new Write(number, time, kind, ++generations[number], 0);
            }
            if (!deleted.get(number)) {
                deleted.set(number, deletes);
                return new Write(
                        number, time, deletes ? Kind.DELETE : Kind.DIFF, generations[number], ++revisions[number]);
            }
        }
    }

    private int hotOrRecent(SplittableRandom random) {
        if (shape.mix() == StoreShape.Mix.SCATTERED) {
            return random.nextInt(count);
        }
        return random.nextBoolean()
                ? (int) (ShipmentDocuments.zipf(random, shape.documents()) * SCATTER % shape.documents())
                : count - 1 - ShipmentDocuments.zipf(random, count);
    }

    private Base writeBase(StoreLayout layout, List<Version> besideCatalog) {
        Numbered[] all = IntStream.range(0, shape.documents())
                .parallel()
                .mapToObj(number -> new Numbered(key(number), number))
                .toArray(Numbered[]::new);
        if (shape.base() == StoreShape.Base.COMPACTED) {
            Arrays.parallelSort(all, Comparator.comparing(Numbered::key));
        }
        int documentBytes = RawDocument.of(document(0, 0, 0)).length() + 100;
        boolean isLarge = (long) all.length * documentBytes > LARGE_GROUP_BYTES;
        int runBytes =
                shape.base() == StoreShape.Base.COMPACTED ? shape.runBytes() : shape.runBytes() / 8 * (isLarge ? 5 : 2);
        List<List<Numbered>> chunks = Lists.partition(
                Arrays.asList(all),
                shape.base() == StoreShape.Base.STRIPED ? Math.ceilDiv(all.length, STRIPES) : runBytes / documentBytes);
        RunBytes catalog = RunWriter.write(
                Stream.concat(layout.collections().stream().map(GeneratedStore::image), besideCatalog.stream())
                        .sorted()
                        .toList());
        List<RunRef> runs = Lists.newArrayList(catalog.storedAs().apply(layout.put("catalog-0", catalog.bytes())));
        Parallel.map(
                        THREADS,
                        chunks,
                        chunk -> put(
                                layout,
                                "base" + chunk.getFirst().number(),
                                chunk.stream().map(each -> image(each.key(), document(each.number(), 0, 0))),
                                runBytes))
                .forEach(runs::addAll);
        return new Base(
                GROUP.id(),
                1,
                START,
                START,
                list(layout, "base", runs),
                RunRef.rawBytes(runs),
                RunRef.storedBytes(runs));
    }

    private Layer writeLayer(StoreLayout layout, int hour, List<Write> writes) {
        List<RunRef> runs = put(layout, "hour" + hour, writes.stream().map(this::logged), shape.runBytes());
        return new Layer(
                2,
                writes.getFirst().time(),
                writes.getLast().time(),
                list(layout, "hour" + hour, runs),
                RunRef.rawBytes(runs),
                RunRef.storedBytes(runs),
                writes.stream().filter(write -> write.kind() == Kind.DELETE).count()
                        * layout.collections().size(),
                false);
    }

    private static List<RunRef> put(StoreLayout layout, String name, Stream<Version> versions, int runBytes) {
        List<RunRef> runs = new ArrayList<>();
        RunWriter.cut(versions.sorted().iterator(), runBytes)
                .forEachRemaining(run -> runs.addAll(layout.putDocuments(name + "-" + runs.size(), run)));
        return runs;
    }

    private static String list(StoreLayout layout, String name, List<RunRef> runs) {
        return layout.put(name + "-manifest", Manifest.encode(runs));
    }

    private static Version image(CatalogEntry entry) {
        return new Version(entry.key(), START, 0, Kind.IMAGE, entry.toBytes());
    }

    private static Version image(Key key, BsonDocument document) {
        return new Version(key, START, 0, Kind.IMAGE, bytes(document));
    }

    private Version logged(Write write) {
        byte[] body = switch (write.kind()) {
            case DELETE -> new byte[0];
            case DIFF -> bytes(diff(write.number(), write.revision()));
            default -> bytes(document(write.number(), write.generation(), 0));
        };
        return new Version(key(write.number()), write.time(), 0, write.kind(), body);
    }

    private BsonDocument document(int number, int generation, int revision) {
        BsonDocument shipment = ShipmentDocuments.shipment(data, number + ((long) generation << 32))
                .append("_id", data.shipmentId(number));
        if (shape.smallDocuments()) {
            shipment.keySet().removeAll(List.of("items", "label", "notes"));
        }
        for (ExtraIndex index : shape.extraIndexes()) {
            index.addField(shipment, shape.seed() + number);
        }
        if (revision > 0) {
            shipment.putAll(updatedFields(number, revision).append("route", route(number, revision)));
        }
        return shipment;
    }

    /** A push to the route is logged as an array's diff until the route is full, and then as a new route. */
    private static BsonDocument diff(int number, int revision) {
        BsonDocument updated = updatedFields(number, revision);
        return revision > ROUTE_STOPS
                ? Fields.of("u", updated.append("route", route(number, revision)))
                : Fields.of(
                        "u", updated, "sroute", Fields.of("a", true, "u" + (revision - 1), depot(number, revision)));
    }

    private static BsonDocument updatedFields(int number, int revision) {
        BsonInt32 depot = depot(number, revision);
        return new BsonDocument("status", new BsonString(STATUSES.get(depot.getValue() % STATUSES.size())))
                .append("depot", depot)
                .append("revision", new BsonInt32(revision));
    }

    private static BsonArray route(int number, int revision) {
        return new BsonArray(IntStream.rangeClosed(Math.max(1, revision - ROUTE_STOPS + 1), revision)
                .mapToObj(stop -> depot(number, stop))
                .toList());
    }

    private static BsonInt32 depot(int number, int revision) {
        return new BsonInt32(new SplittableRandom((long) number << 32 | revision).nextInt(40));
    }

    private static byte[] bytes(BsonDocument document) {
        return RawDocument.of(document).copy();
    }
}
