package cutline.generated;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.fold.CatalogEntry;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreLayout;
import cutline.run.RunBytes;
import cutline.run.RunRef;
import cutline.run.RunTemplate;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * A store that holds a generated collection any number of times, under as many names, for the space of one. Every run has a
 * slot of its own and reads as a real one would. The records and manifests are in memory, and the runs' bytes in another store.
 */
public final class MultipliedStore implements ObjectStore, StoreLayout {
    /** Above any slot that the chain reserves. */
    private static final long FIRST_SLOT = 1_000_000;

    private static final int LARGEST_IN_MEMORY = 1 << 20;
    private static final Stored GARBAGE = Stored.of(new byte[1]);

    private final ObjectStore templates;
    private final List<CatalogEntry> collections;
    private final NavigableMap<String, Stored> objects = new ConcurrentSkipListMap<>();
    private final AtomicLong nextSlot = new AtomicLong(FIRST_SLOT);

    /** {@code range} takes an offset and a length. */
    private record Stored(long size, BiFunction<Long, Integer, byte[]> range) {
        static Stored of(byte[] bytes) {
            return new Stored(
                    bytes.length,
                    (offset, length) -> Arrays.copyOfRange(bytes, offset.intValue(), offset.intValue() + length));
        }

        byte[] read(long offset, long length) {
            return offset >= size ? new byte[0] : range.apply(offset, (int) Math.min(length, size - offset));
        }
    }

    public MultipliedStore(GeneratedStore generated, int copies, ObjectStore templates) {
        CatalogEntry one = GeneratedStore.COLLECTION;
        this.templates = templates;
        this.collections = IntStream.range(0, copies)
                .mapToObj(number -> new CatalogEntry(
                        one.db(), one.name() + number, RunTemplate.uuid(number), one.options(), one.indexes()))
                .toList();
        generated.writeTo(this, this);
    }

    /** Adds objects that nothing names. */
    public void addGarbage(int count) {
        IntStream.range(0, count).forEach(_ -> store(GARBAGE));
    }

    public int keys() {
        return objects.size();
    }

    @Override
    public List<CatalogEntry> collections() {
        return collections;
    }

    @Override
    public String put(String name, byte[] bytes) {
        return store(Stored.of(bytes));
    }

    @Override
    public List<RunRef> putDocuments(String name, RunBytes run) {
        List<UUID> uuids = Lists.transform(collections, CatalogEntry::uuid);
        RunTemplate template = new RunTemplate(templates, name, run, uuids);
        return uuids.stream()
                .map(uuid -> template.ref(
                        store(new Stored(
                                template.storedBytes(), (offset, length) -> template.read(uuid, offset, length))),
                        uuid))
                .toList();
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        if (bytes.length <= LARGEST_IN_MEMORY) {
            return objects.putIfAbsent(key, Stored.of(bytes.clone())) == null;
        }
        return templates.putIfAbsent(key, bytes)
                && objects.putIfAbsent(
                                key,
                                new Stored(bytes.length, (offset, length) -> templates.getRange(key, offset, length)))
                        == null;
    }

    @Override
    public Optional<byte[]> get(String key) {
        return Optional.ofNullable(objects.get(key)).map(stored -> stored.read(0, stored.size()));
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        return Optional.ofNullable(objects.get(key))
                .orElseThrow(() -> new MissingObject(key))
                .read(offset, length);
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        return list(objects.tailMap(prefix, true), prefix, limit);
    }

    @Override
    public List<Listed> listAfter(String prefix, String key, int limit) {
        return key.compareTo(prefix) < 0 ? list(prefix, limit) : list(objects.tailMap(key, false), prefix, limit);
    }

    @Override
    public void delete(String key) {
        objects.remove(key);
    }

    @Override
    public void close() {}

    private static List<Listed> list(Map<String, Stored> from, String prefix, int limit) {
        return from.entrySet().stream()
                .takeWhile(object -> object.getKey().startsWith(prefix))
                .limit(limit)
                .map(object -> new Listed(object.getKey(), object.getValue().size()))
                .toList();
    }

    private String store(Stored object) {
        String key = new Archive(this).layers(GeneratedStore.GROUP.id()).slotKey(nextSlot.getAndIncrement());
        objects.put(key, object);
        return key;
    }
}
