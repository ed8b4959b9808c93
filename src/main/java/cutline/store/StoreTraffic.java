package cutline.store;

import com.google.common.util.concurrent.AtomicLongMap;
import cutline.work.Moved;
import cutline.work.Work;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;

/** Counts what a provider bills, for every kind of store: each try of a request, and the bytes as they are stored. */
public final class StoreTraffic {
    /** Of all the stores that this process has opened. */
    public static final StoreTraffic OF_THIS_PROCESS = new StoreTraffic();

    public enum Call {
        GET,
        PUT,
        LIST,
        DELETE
    }

    private final AtomicLongMap<Call> requests = AtomicLongMap.create();
    private final LongAdder bytesRead = new LongAdder();
    private final LongAdder bytesWritten = new LongAdder();

    StoreTraffic() {}

    public long requests(Call call) {
        return requests.get(call);
    }

    public long bytesRead() {
        return bytesRead.sum();
    }

    public long bytesWritten() {
        return bytesWritten.sum();
    }

    ObjectStore counting(ObjectStore client) {
        return new Counted(client);
    }

    private byte[] received(byte[] bytes) {
        bytesRead.add(bytes.length);
        Work.count(Moved.Kind.STORE, bytes.length);
        return bytes;
    }

    private final class Counted extends ForwardingStore {
        Counted(ObjectStore client) {
            super(client);
        }

        @Override
        public boolean putIfAbsent(String key, byte[] bytes) {
            boolean created = count(Call.PUT).putIfAbsent(key, bytes);
            bytesWritten.add(bytes.length);
            Work.count(Moved.Kind.STORE, bytes.length);
            return created;
        }

        @Override
        public Optional<byte[]> get(String key) {
            return count(Call.GET).get(key).map(StoreTraffic.this::received);
        }

        @Override
        public byte[] getRange(String key, long offset, int length) {
            return received(count(Call.GET).getRange(key, offset, length));
        }

        @Override
        public List<Listed> list(String prefix, int limit) {
            return count(Call.LIST).list(prefix, limit);
        }

        @Override
        public List<Listed> listAfter(String prefix, String key, int limit) {
            return count(Call.LIST).listAfter(prefix, key, limit);
        }

        @Override
        public void delete(String key) {
            count(Call.DELETE).delete(key);
        }

        private ObjectStore count(Call call) {
            requests.incrementAndGet(call);
            return store;
        }
    }
}
