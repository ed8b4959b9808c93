package cutline.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.crypto.tink.StreamingAead;
import cutline.base.Damaged;
import cutline.base.Refused;
import java.util.List;
import java.util.Optional;

/** Encrypts what it writes and authenticates what it reads. Names stay readable, and empty objects stay empty. */
final class EncryptedStore implements ObjectStore {
    private static final int REMEMBERED_ENVELOPES = 10_000;

    private final ObjectStore store;
    private final KeyFile keyFile;
    /** Saves a second request on all but the first ranged read of an object. */
    private final Cache<String, Envelope> envelopes =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_ENVELOPES).build();

    EncryptedStore(ObjectStore store, KeyFile keyFile) {
        this.store = store;
        this.keyFile = keyFile;
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        if (bytes.length == 0) {
            return store.putIfAbsent(key, bytes);
        }
        int id = keyFile.keys().primaryId();
        return store.putIfAbsent(key, Envelope.seal(key, bytes, id, cipher(key, id)));
    }

    @Override
    public Optional<byte[]> get(String key) {
        return store.get(key).map(stored -> {
            if (stored.length == 0) {
                return stored;
            }
            Envelope envelope = new Envelope(key, stored);
            return envelope.openWhole(cipher(key, envelope.keyId()), stored);
        });
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        long from = Envelope.segmentStart(offset);
        long to = Envelope.segmentEnd(offset + Math.max(length, 1) - 1);
        byte[] segments = store.getRange(key, from, Math.toIntExact(to - from));
        if (segments.length == 0) {
            return segments;
        }
        Envelope remembered = envelopes.getIfPresent(key);
        if (remembered != null) {
            try {
                return remembered.open(cipher(key, remembered.keyId()), segments, offset, length);
            } catch (Damaged e) {
                // The name may have been deleted and written again.
                envelopes.invalidate(key);
            }
        }
        Envelope envelope = new Envelope(key, from == 0 ? segments : store.getRange(key, 0, Envelope.HEAD_BYTES));
        byte[] plain = envelope.open(cipher(key, envelope.keyId()), segments, offset, length);
        envelopes.put(key, envelope);
        return plain;
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        return store.list(prefix, limit);
    }

    @Override
    public void delete(String key) {
        store.delete(key);
    }

    @Override
    public void close() {
        store.close();
    }

    private StreamingAead cipher(String key, int id) {
        return keyFile.keys()
                .cipher(id)
                .orElseThrow(() -> new Refused("wrong key: stored object " + key + " is encrypted with key "
                        + Integer.toUnsignedString(id) + ", which is not in " + keyFile + ". Point " + KeyFile.VARIABLE
                        + " at the latest copy of this store's key file."));
    }
}
