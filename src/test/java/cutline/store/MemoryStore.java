package cutline.store;

import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** A store in memory. Every call is atomic, and is counted. */
public class MemoryStore implements ObjectStore {
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Map<String, Instant> dates = new HashMap<>();
    private long requests;
    private long bytesRead;

    @Override
    public synchronized boolean putIfAbsent(String key, byte[] bytes) {
        requests++;
        boolean created = objects.putIfAbsent(key, bytes.clone()) == null;
        if (created) {
            dates.put(key, date());
        }
        return created;
    }

    @Override
    public synchronized Optional<byte[]> get(String key) {
        requests++;
        return Optional.ofNullable(objects.get(key)).map(bytes -> read(bytes, 0, bytes.length));
    }

    @Override
    public synchronized byte[] getRange(String key, long offset, int length) {
        requests++;
        byte[] bytes = objects.get(key);
        if (bytes == null) {
            throw new MissingObject(key);
        }
        return read(bytes, offset, offset + length);
    }

    @Override
    public synchronized List<Listed> list(String prefix, int limit) {
        requests++;
        return objects.tailMap(prefix).entrySet().stream()
                .takeWhile(object -> object.getKey().startsWith(prefix))
                .limit(limit)
                .map(object -> new Listed(object.getKey(), object.getValue().length, dates.get(object.getKey())))
                .toList();
    }

    @Override
    public synchronized void delete(String key) {
        requests++;
        objects.remove(key);
        dates.remove(key);
    }

    @Override
    public void close() {}

    /** The store's own clock. It has none unless a test gives it one. */
    protected Instant date() {
        return null;
    }

    /** Replaces an object, as damage would. */
    public synchronized void overwrite(String key, byte[] bytes) {
        objects.put(key, bytes.clone());
    }

    public synchronized long requests() {
        return requests;
    }

    public synchronized long bytesRead() {
        return bytesRead;
    }

    public synchronized void resetCounts() {
        requests = 0;
        bytesRead = 0;
    }

    private byte[] read(byte[] bytes, long from, long to) {
        byte[] part = Arrays.copyOfRange(bytes, (int) Math.min(from, bytes.length), (int) Math.min(to, bytes.length));
        bytesRead += part.length;
        return part;
    }
}
