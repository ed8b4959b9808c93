package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.Epoch;
import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.archive.LogState;
import cutline.archive.Manifest;
import cutline.archive.Membership;
import cutline.archive.Outcome;
import cutline.archive.Sources;
import cutline.archive.Unexamined;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.fold.CatalogEdit;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.past.GroupAt;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** A group with no database behind it. It stores a log and images as agents do, and remembers what was true when. */
public final class ModelGroup {
    public static final Group PLAIN = new Group("g", "set", "set", Group.Role.REPLICA_SET);
    public static final long START = 1_800_000_000;
    private final Archive archive;
    private final Group group;
    private final Random random;
    private final int ids;
    private final ChainWriter<LogState, RunRef> log;
    private final Map<Key, byte[]> documents = new TreeMap<>();
    private final NavigableMap<ClusterTime, Long> digests = new TreeMap<>();
    private final NavigableMap<ClusterTime, Long> loggedBytes = new TreeMap<>();
    private List<Membership> shards = List.of();
    private ClusterTime now = ClusterTime.of(START, 0);
    private ClusterTime epochStart = now;
    private BsonDocument options = new BsonDocument();
    private long digest;
    private int live;
    private final NavigableMap<ClusterTime, Integer> liveFrom = new TreeMap<>(Map.of(ClusterTime.MIN, 0));

    private long epochNumber = 1;

    /** The documents of one moment, for a restore to go back to. */
    public record Snapshot(ClusterTime time, Group group, UUID collection, Map<Key, byte[]> documents) {}

    public ModelGroup(Archive archive, Group group, Random random, int ids) {
        this.archive = archive;
        this.group = group;
        this.random = random;
        this.ids = ids;
        archive.ledger().register(group);
        log = archive.log(group.id()).takeOver(1, "log");
        for (int id = 0; id < ids; id++) {
            set(Runs.documentKey(live, id), document(id));
        }
        digests.put(now, digest);
        slice(1, List.of());
    }

    public ClusterTime now() {
        return now;
    }

    public void setShards(List<Membership> members) {
        shards = members;
    }

    /** For a shard that joins later. Call it before the first copy. */
    public void startLogAt(ClusterTime time) {
        now = time;
        epochStart = time;
        slice(1, List.of());
    }

    /** Lets time pass, with {@code writes} spread over it, and stores them as one slice. */
    public void advance(int seconds, int writes) {
        List<Version> versions = new ArrayList<>();
        for (int i = 0; i < writes; i++) {
            versions.add(write(ClusterTime.of(now.seconds() + (long) i * seconds / writes, i + 1)));
        }
        slice(seconds, versions);
    }

    /** As the log's holder does in each link. The next slice drops it, as an older release's does. */
    public void noteMetadataChanged(ClusterTime time) {
        log.commit(log.state().withMetadataChanged(time), List.of(), List.of());
    }

    public Snapshot snapshot() {
        return new Snapshot(now, group, Runs.collection(live), new TreeMap<>(documents));
    }

    /** Logs what a restore by files does up to its arm: staging, a witness and, unless the log's holder is old, the fill. */
    public void arm(String operation, Snapshot source, StoreAddress from, boolean logsFill) {
        CatalogEntry staging = entry(live + 1, Namespaces.STAGING_PREFIX + "0123456789abcdef.c");
        Fill fill = new Fill(
                null,
                Fill.ADVICE,
                operation,
                staging.uuid(),
                from,
                source.time(),
                source.collection(),
                List.of(source.group()),
                null,
                null);
        List<Version> versions = new ArrayList<>(List.of(
                new Version(staging.key(), now.next(), 0, Kind.INSERT, staging.toBytes()),
                new Version(Runs.documentKey(live + 1, ids), now.next(), 1, Kind.INSERT, document(ids))));
        if (logsFill) {
            versions.add(new Version(staging.key(), now.next().next(), 0, Kind.DDL, Records.toBytes(fill)));
        }
        slice(1, versions);
    }

    /** Gives staging the live name, within a dirty span. */
    public void switchTo(String operation, Snapshot source) {
        archive.ledger().beginDirty(operation, now);
        byte[] rename = RawDocument.of(BsonDocument.parse("{renameCollection: 'db.staging', to: 'db.c'}"))
                .copy();
        List<Version> versions = List.of(
                new Version(entry(live, "c").key(), now.next(), 0, Kind.DELETE, new byte[0]),
                new Version(entry(live + 1, "c").key(), now.next(), 1, Kind.DDL, rename));
        List.copyOf(documents.keySet()).forEach(key -> set(key, null));
        live++;
        source.documents().forEach((key, bytes) -> set(Key.of(Runs.collection(live), key.id()), bytes));
        liveFrom.put(now.next(), live);
        digests.put(now.next(), digest);
        slice(1, versions);
        archive.ledger().endDirty(now);
    }

    /** A whole restore by files from this store. {@code beforeSwitch} runs after the arm. Returns the first clean time. */
    public ClusterTime restore(String operation, Snapshot source, Runnable beforeSwitch) {
        archive.ledger().pin(operation, source.time());
        arm(operation, source, null, true);
        archive.ledger()
                .pin(
                        new AwaitedBase(operation, AwaitedBase.Kind.SOURCE, group.id(), source.time()).name(),
                        source.time());
        beforeSwitch.run();
        switchTo(operation, source);
        archive.ledger().unpin(operation);
        return now;
    }

    public void markExcluded() {
        slice(1, List.of(CatalogEdit.exclusion(Runs.collection(live), now.next(), 0)));
    }

    public void rename(String from, String to) {
        byte[] rename =
                RawDocument.of(Fields.of("renameCollection", from, "to", to)).copy();
        slice(1, List.of(new Version(entry(live, "c").key(), now.next(), 0, Kind.DDL, rename)));
    }

    /** A gap in the log, in which the collection is moved to a new UUID. */
    public void moveInAGap() {
        log.commit(
                log.state().with(log.state().openEpoch().orElseThrow().ended("a gap"), null, 0), List.of(), List.of());
        epochNumber++;
        now = ClusterTime.of(now.seconds() + 10, 0);
        epochStart = now;
        List.copyOf(documents.keySet()).forEach(key -> set(key, null));
        liveFrom.put(now, ++live);
        digests.put(now, digest);
        slice(1, List.of());
    }

    /** Logs these, which must be of the next second and of no collection that this models. */
    public void log(Version... others) {
        slice(1, List.of(others));
    }

    public void dropStaging() {
        slice(1, List.of(new Version(entry(live + 1, "c").key(), now.next(), 0, Kind.DELETE, new byte[0])));
    }

    /** Gives the name to a new, empty collection. */
    public void dropAndCreate() {
        CatalogEntry successor = entry(live + 1, "c");
        List<Version> versions = List.of(
                new Version(entry(live, "c").key(), now.next(), 0, Kind.DELETE, new byte[0]),
                new Version(successor.key(), now.next(), 1, Kind.INSERT, successor.toBytes()));
        List.copyOf(documents.keySet()).forEach(key -> set(key, null));
        liveFrom.put(now.next(), ++live);
        digests.put(now.next(), digest);
        slice(1, versions);
    }

    /** Call it before the first copy. */
    public void setOptions(BsonDocument ofCollection) {
        options = ofCollection;
    }

    public void insert(int id) {
        Key key = Runs.documentKey(live, id);
        set(key, document(id));
        digests.put(now.next(), digest);
        slice(1, List.of(new Version(key, now.next(), 0, Kind.INSERT, documents.get(key))));
    }

    private CatalogEntry entry(int collection, String name) {
        return new CatalogEntry("db", name, Runs.collection(collection), options, List.of());
    }

    public void deleteAllBut(int survivors) {
        List<Version> versions = new ArrayList<>();
        for (Key key : documents.keySet().stream().skip(survivors).toList()) {
            set(key, null);
            versions.add(new Version(key, now.next(), versions.size(), Kind.DELETE, new byte[0]));
        }
        digests.put(now.next(), digest);
        slice(1, versions);
    }

    /** Replaces one document with nothing in the log, as on a member that runs on its own. Returns its id. */
    public BsonValue changeUnlogged() {
        Key key = documents.keySet().iterator().next();
        BsonInt32 id = RawDocument.of(documents.get(key)).decode().getInt32("_id");
        set(key, document(id.getValue()));
        slice(1, List.of());
        digests.put(now, digest);
        return id;
    }

    /** Logs a new document, and then the removal of its field {@code a} as an update that the log had no time for. */
    public void unsetUnexamined(int id, String fields) {
        Key key = Runs.documentKey(live, id);
        RawDocument before = RawDocument.of(RawBsonDocument.parse("{_id: %d, %s}".formatted(id, fields)));
        byte[] unset = RawDocument.of(BsonDocument.parse("{d: {a: false}}")).copy();
        ClusterTime time = now.next().next();
        set(key, RawDocument.of(new BsonDocument("_id", new BsonInt32(id))).copy());
        digests.put(time, digest);
        slice(
                1,
                List.of(
                        new Version(key, now.next(), 0, Kind.INSERT, before.copy()),
                        new Version(key, time, 0, Kind.DIFF, unset)),
                List.of(new Unexamined(key.collection(), time, time)));
    }

    /** Logs a large document that comes and goes, which soon makes a base due and leaves the others alone. */
    public void churn(int seconds) {
        Key key = Runs.documentKey(live, -1);
        byte[] payload = new byte[1_000 * ids];
        random.nextBytes(payload);
        byte[] large = RawDocument.of(
                        new BsonDocument("_id", new BsonInt32(-1)).append("payload", new BsonBinary(payload)))
                .copy();
        slice(
                seconds,
                List.of(
                        new Version(key, now.next(), 0, Kind.INSERT, large),
                        new Version(key, now.next(), 1, Kind.DELETE, new byte[0])));
    }

    /** Copies the documents as they are now, in storage order, so that the chunks overlap. Each of {@code others} gets a run of its own. */
    public Base copy(String backup, int chunks, Version... others) {
        List<Version> images = new ArrayList<>();
        documents.forEach((key, bytes) -> images.add(new Version(key, now, 0, Kind.IMAGE, bytes)));
        images.add(new Version(
                entry(live, "c").key(), now, 0, Kind.IMAGE, entry(live, "c").toBytes()));
        Collections.shuffle(images, random);
        Chain<LogState, RunRef> chain =
                new Chain<>(archive.store(), Archive.imageFolder(backup, group.id()), LogState.EMPTY, RunRef.class);
        ChainWriter<LogState, RunRef> writer = chain.takeOver(1, "image");
        List<RunRef> runs = new ArrayList<>();
        for (List<Version> chunk : Iterables.concat(
                Lists.partition(images, Math.ceilDiv(images.size(), chunks)), Lists.partition(List.of(others), 1))) {
            runs.add(writer.put(RunWriter.write(chunk.stream().sorted().toList())));
            writer.commit(
                    LogState.EMPTY,
                    List.of(runs.getLast()),
                    List.of(runs.getLast().object()));
        }
        String manifest = writer.put(Manifest.encode(runs));
        writer.commit(LogState.EMPTY, List.of(), List.of(manifest));
        chain.close();
        return new Base(group.id(), epochNumber, now, now, manifest, RunRef.rawBytes(runs), RunRef.storedBytes(runs));
    }

    public void done(String backup, Base... bases) {
        archive.begin(backup);
        archive.decide(new Outcome(backup, now, null, now.instant(), bases.length > 0, 0, 0, 0, List.of(bases)));
    }

    public void fail(String backup) {
        archive.begin(backup);
        archive.decide(Outcome.failed(backup, "injected", now.instant()));
    }

    /** Two images, layers of every tier and unmerged slices, over six hours. Returns a time in each half hour. */
    public List<ClusterTime> storeSomeHours() {
        Compactor compactor = new Compactor(archive, group, 1);
        done("first", copy("first", 2));
        List<ClusterTime> times = new ArrayList<>(List.of(now));
        for (int step = 0; step < 12; step++) {
            advance(1_800, 20);
            times.add(now);
            if (step == 5) {
                done("second", copy("second", 2));
            } else if (step < 9) {
                compactor.settle();
            }
        }
        return times;
    }

    public Sources sourcesAt(ClusterTime time) {
        return archive.view().group(group.id()).orElseThrow().sourcesAt(time);
    }

    public void assertExact(Sources sources) {
        assertExact(archive.store(), sources);
    }

    public void assertExact(ObjectStore store, Sources sources) {
        long folded = new GroupAt(store, sources)
                        .documents(KeyRange.of(Runs.collection(
                                liveFrom.floorEntry(sources.time()).getValue())))
                        .toList()
                        .stream()
                        .mapToLong(each -> digest(each.key(), each.bytes()))
                        .sum();
        assertThat(folded)
                .as("the documents at %s", sources.time())
                .isEqualTo(digests.floorEntry(sources.time()).getValue());
    }

    /** The size of the slices stored since {@code time}. */
    public long logBytesSince(ClusterTime time) {
        return log.state().storedBytes() - loggedBytes.ceilingEntry(time).getValue();
    }

    private Version write(ClusterTime time) {
        int id = random.nextInt(ids);
        Key key = Runs.documentKey(live, id);
        Kind kind = !documents.containsKey(key) ? Kind.INSERT : random.nextInt(40) == 0 ? Kind.DELETE : Kind.DIFF;
        byte[] document = kind == Kind.DELETE ? null : document(id);
        set(key, document);
        digests.put(time, digest);
        byte[] body = switch (kind) {
            case DELETE -> new byte[0];
            case DIFF ->
                RawDocument.of(new BsonDocument("u", RawDocument.of(document).decode()))
                        .copy();
            default -> document;
        };
        return new Version(key, time, 0, kind, body);
    }

    private void slice(int seconds, List<Version> versions) {
        slice(seconds, versions, List.of());
    }

    private void slice(int seconds, List<Version> versions, List<Unexamined> unexamined) {
        now = ClusterTime.of(now.seconds() + seconds, 0);
        List<RunRef> runs = versions.isEmpty()
                ? List.of()
                : List.of(log.put(RunWriter.write(versions.stream().sorted().toList())));
        Epoch epoch = new Epoch(epochNumber, epochStart, now, shards, null);
        log.commit(
                log.state().with(epoch, null, RunRef.storedBytes(runs)).withUnexamined(unexamined),
                runs,
                runs.stream().map(RunRef::object).toList());
        loggedBytes.put(now, log.state().storedBytes());
    }

    private void set(Key key, byte[] document) {
        digest += digest(key, document)
                - digest(key, document == null ? documents.remove(key) : documents.put(key, document));
    }

    private static long digest(Key key, byte[] document) {
        return document == null ? 0 : (key.hashCode() * 2L + 1) * Arrays.hashCode(document);
    }

    private byte[] document(int id) {
        byte[] payload = new byte[500];
        random.nextBytes(payload);
        return RawDocument.of(new BsonDocument("_id", new BsonInt32(id)).append("payload", new BsonBinary(payload)))
                .copy();
    }
}
