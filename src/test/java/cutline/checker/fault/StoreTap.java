package cutline.checker.fault;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import cutline.checker.record.History;
import cutline.checker.record.StoreWrite;
import cutline.checker.record.StoredObject;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import cutline.store.server.StoreCall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** Records the store's answers, and looks at each object before it is deleted. It reads links by docs/format.md. */
final class StoreTap {
    private static final int LENGTH_OFFSET = 8;
    private static final int HEADER_BYTES = 12;

    /** A copy's bookmark is empty and ends in another object's key, so it would pass for a link or a plug. */
    private static final String BOOKMARKS = "/copy/read-back/";

    private final FaultyStoreProxy proxy;
    private final Path buckets;
    private final Map<String, StoredObject> objects = new ConcurrentHashMap<>();

    private final RangeSet<Instant> forgotten = TreeRangeSet.create();

    StoreTap(FaultyStoreProxy proxy, Path buckets) {
        this.proxy = proxy;
        this.buckets = buckets;
        proxy.inject(this::watch, Fault.NONE);
    }

    void recordInto(History history) {
        for (FaultyStoreProxy.Exchange exchange : proxy.exchanges()) {
            StoreCall call = exchange.call();
            if ((call.isPut() || isDelete(call)) && !forgotten.contains(exchange.answered())) {
                history.add(new StoreWrite(
                        call.method(),
                        call.target(),
                        call.pid(),
                        call.bodyBytes(),
                        exchange.status(),
                        exchange.answered()));
            }
        }
        objectsOnDisk("");
        objects.values().forEach(history::add);
    }

    /** The bucket has been put back to {@code saved}, so the record leaves out what happened to it since. */
    void forgetSince(Instant saved) {
        forgotten.add(Range.closed(saved, Instant.now()));
        objects.values()
                .removeIf(object ->
                        object.deleteAsked() != null && object.deleteAsked().isAfter(saved));
    }

    /**
     * Looks at the objects whose keys contain {@code part}, and returns the files of those that are not plugs. It also finds
     * what the store saved just before it was killed, and never answered for.
     */
    List<Path> objectsOnDisk(String part) {
        List<String> keys = puts().map(StoreCall::target)
                .filter(key -> key.contains(part))
                .distinct()
                .toList();
        keys.forEach(key -> look(key, null));
        return keys.stream()
                .map(this::file)
                .filter(file -> file.toFile().length() > 0)
                .toList();
    }

    private Stream<StoreCall> puts() {
        return proxy.exchanges().stream().map(FaultyStoreProxy.Exchange::call).filter(StoreCall::isPut);
    }

    private Path file(String key) {
        return buckets.resolve(key.substring(1));
    }

    /** Matches no call, so that the rules after it apply. */
    private boolean watch(StoreCall call) {
        if (isDelete(call)) {
            look(call.target(), call.arrived());
        }
        return false;
    }

    private void look(String key, @Nullable Instant deleteAsked) {
        if (key.contains(BOOKMARKS)) {
            return;
        }
        objects.computeIfPresent(
                key,
                (_, seen) -> seen.deleteAsked() == null
                        ? new StoredObject(key, seen.bytes(), seen.link(), deleteAsked)
                        : seen);
        objects.computeIfAbsent(key, _ -> {
            try {
                byte[] bytes = Files.readAllBytes(file(key));
                return new StoredObject(key, bytes.length, key.contains("/links/") ? decode(bytes) : null, deleteAsked);
            } catch (NoSuchFileException e) {
                return null;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static BsonDocument decode(byte[] frame) {
        byte[] compressed = Arrays.copyOfRange(frame, HEADER_BYTES, frame.length - Integer.BYTES);
        return new RawBsonDocument(
                Zstd.decompress(compressed, ByteBuffer.wrap(frame).getInt(LENGTH_OFFSET)));
    }

    private static boolean isDelete(StoreCall call) {
        return call.method().equals("DELETE");
    }
}
