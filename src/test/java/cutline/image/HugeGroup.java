package cutline.image;

import com.google.common.base.Strings;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Epoch;
import cutline.archive.Layer;
import cutline.archive.Layers;
import cutline.archive.LogState;
import cutline.archive.Manifest;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.chain.Link;
import cutline.chain.StoredForm;
import cutline.compaction.ModelGroup;
import cutline.fold.CatalogEntry;
import cutline.run.RunBytes;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * A store with as many objects as a 750 GB shard has: two images and a week of layers. Each run holds only the first and
 * last documents of its range, and is made when it is read, so that the store itself takes little heap.
 */
final class HugeGroup implements ObjectStore {
    static final int CHUNKS = 94_000;
    static final int IDS_A_CHUNK = 8000;
    static final int HOURS = 168;
    static final ClusterTime END = hour(HOURS + 1);
    private static final int RUNS_A_LAYER = 320;
    private static final long IMAGE_BYTES = 300L << 30;
    private static final String LAYER_RUNS = "groups/g/layers/slots/0000001";
    private static final List<String> BACKUPS = List.of("old", "new");
    private static final long KEY_OF_FIRST_LINK = 999_999_999_999L;

    final AtomicLong requests = new AtomicLong();
    final AtomicLong bytesRead = new AtomicLong();
    private final MemoryStore written = new MemoryStore();
    private final StoredForm<ImageLink> linkForm = StoredForm.of(ImageLink.class);

    /** The fields of a {@link Link}. */
    public record ImageLink(
            long index,
            long token,
            String holder,
            boolean seal,
            long appends,
            long nextSlot,
            List<Long> reserved,
            ImageState state,
            List<Chunk> entries) {}

    HugeGroup() {
        Archive archive = new Archive(this);
        archive.ledger().register(ModelGroup.PLAIN);
        Epoch epoch = new Epoch(1, ClusterTime.MIN, END, List.of(), null);
        archive.log("g").takeOver(1, "log").commit(LogState.EMPTY.with(epoch, null, 0), List.of(), List.of());
        for (String backup : BACKUPS) {
            ClusterTime time = timeOf(backup);
            String manifest =
                    manifest(slot(backup, CHUNKS), IntStream.range(0, CHUNKS).mapToObj(n -> slot(backup, n)));
            Base base = new Base("g", 1, time, time, manifest, IMAGE_BYTES, IMAGE_BYTES);
            archive.begin(backup);
            archive.decide(new Outcome(backup, time, null, time.instant(), true, 0, 0, 0, List.of(base)));
        }
        List<Layer> layers = IntStream.range(0, HOURS).mapToObj(this::layer).toList();
        archive.layers("g")
                .takeOver(1, "compaction")
                .commit(Layers.EMPTY.absorbing(2, END, layers), List.of(), List.of());
    }

    static ClusterTime hour(int hour) {
        return ClusterTime.of(ModelGroup.START + 3600L * hour, 0);
    }

    private Layer layer(int hour) {
        String manifest = manifest(
                "groups/g/layers/slots/0000002%05d".formatted(hour),
                IntStream.range(0, RUNS_A_LAYER).mapToObj(n -> layerRun(hour * RUNS_A_LAYER + n)));
        long bytes = IMAGE_BYTES / (HOURS - 1);
        return new Layer(2, hour(hour + 1), hour(hour + 1), manifest, bytes, bytes, 0, false);
    }

    private String manifest(String key, Stream<String> objects) {
        List<RunRef> runs = objects.parallel().map(HugeGroup::ref).toList();
        written.putIfAbsent(key, Manifest.encode(runs));
        return key;
    }

    private static ClusterTime timeOf(String backup) {
        return backup.equals("old") ? hour(0) : END;
    }

    private static String slot(String backup, int number) {
        return Archive.imageFolder(backup, "g") + Chain.SLOTS + padded(number, 12);
    }

    private static String link(String backup, int index) {
        return Archive.imageFolder(backup, "g") + Chain.LINKS + (KEY_OF_FIRST_LINK - index);
    }

    private static String layerRun(int number) {
        return LAYER_RUNS + padded(number, 5);
    }

    private static String padded(int number, int digits) {
        return Strings.padStart(Integer.toString(number), digits, '0');
    }

    private static RunRef ref(String key) {
        return run(key).storedAs().apply(key);
    }

    private static RunBytes run(String key) {
        boolean logged = key.startsWith(LAYER_RUNS);
        int number = Integer.parseInt(key.substring(key.length() - 5));
        int width = logged ? CHUNKS * IDS_A_CHUNK / RUNS_A_LAYER : IDS_A_CHUNK;
        int first = (logged ? number % RUNS_A_LAYER : number) * width;
        ClusterTime time = logged ? hour(number / RUNS_A_LAYER + 1) : timeOf(backupOf(key));
        List<Version> versions = new ArrayList<>();
        if (!logged && number == 0) {
            CatalogEntry entry = new CatalogEntry("db", "c", Runs.collection(0), new BsonDocument(), List.of());
            versions.add(new Version(entry.key(), time, 0, Kind.IMAGE, entry.toBytes()));
        }
        for (int id : List.of(first, first + width - 1)) {
            versions.add(new Version(
                    Runs.documentKey(0, id), time, 0, logged ? Kind.REPLACE : Kind.IMAGE, Runs.document(id)));
        }
        return RunWriter.write(versions);
    }

    private static String backupOf(String key) {
        return key.split("/", -1)[3];
    }

    private Optional<byte[]> find(String key) {
        boolean ofImage = key.contains("/images/");
        if (ofImage && key.contains(Chain.LINKS)) {
            int index = (int) (KEY_OF_FIRST_LINK - Long.parseLong(key.substring(key.lastIndexOf('/') + 1)));
            List<Chunk> chunks = List.of(new Chunk(List.of(ref(slot(backupOf(key), index))), hour(0), List.of()));
            ImageState state = new ImageState(1, hour(0), 0, null);
            return Optional.of(linkForm.encode(
                    new ImageLink(index, 1, "image", false, index + 1, CHUNKS, List.of(), state, chunks)));
        }
        return written.get(key)
                .or(() -> ofImage || key.startsWith(LAYER_RUNS) ? Optional.of(run(key).bytes()) : Optional.empty());
    }

    private byte[] counted(byte[] bytes) {
        requests.incrementAndGet();
        bytesRead.addAndGet(bytes.length);
        return bytes;
    }

    @Override
    public Optional<byte[]> get(String key) {
        return find(key).map(this::counted);
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        if (!written.list(key, 1).isEmpty()) {
            return counted(written.getRange(key, offset, length));
        }
        byte[] run = run(key).bytes();
        return counted(Arrays.copyOfRange(run, (int) offset, (int) Math.min(run.length, offset + length)));
    }

    /** Only the new image still has its links. */
    @Override
    public List<Listed> list(String prefix, int limit) {
        Stream<String> made = Stream.of(
                        BACKUPS.stream()
                                .flatMap(backup -> IntStream.range(0, CHUNKS).mapToObj(n -> slot(backup, n))),
                        IntStream.range(0, CHUNKS).mapToObj(n -> link("new", n)),
                        IntStream.range(0, HOURS * RUNS_A_LAYER).mapToObj(HugeGroup::layerRun))
                .flatMap(keys -> keys);
        boolean reachesMade = prefix.equals("groups/g/") || prefix.contains("/images/");
        List<Listed> listed = Stream.concat(
                        written.list(prefix).stream(),
                        reachesMade
                                ? made.filter(key -> key.startsWith(prefix)).map(key -> new Listed(key, 1))
                                : Stream.empty())
                .sorted(Comparator.comparing(Listed::key))
                .limit(limit)
                .toList();
        requests.addAndGet(1 + listed.size() / 1000);
        return listed;
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        return written.putIfAbsent(key, bytes);
    }

    @Override
    public void delete(String key) {
        written.delete(key);
    }

    @Override
    public void close() {}
}
