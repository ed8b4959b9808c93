package cutline.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.crypto.tink.StreamingAead;
import cutline.base.Damaged;
import cutline.base.Refused;
import java.util.Optional;
import java.util.function.BiFunction;

/** Encrypts what it writes and authenticates what it reads. Names stay readable, and empty objects stay empty. */
final class EncryptedStore extends ForwardingStore {
    private static final int REMEMBERED_ENVELOPES = 10_000;

    private final ProvenKeys keys;
    private final KeyIds ids;
    /** Saves a second request on all but the first ranged read of an object. */
    private final Cache<String, Envelope> envelopes =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_ENVELOPES).build();

    EncryptedStore(ObjectStore store, ProvenKeys keys, KeyIds ids) {
        super(store);
        this.keys = keys;
        this.ids = ids;
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        if (bytes.length == 0) {
            return store.putIfAbsent(key, bytes);
        }
        Keys current = keys.current();
        ids.add(current);
        int id = current.primaryId();
        return store.putIfAbsent(key, Envelope.seal(key, bytes, id, keys.cipher(current, key, id)));
    }

    @Override
    public Optional<byte[]> get(String key) {
        return store.get(key).map(stored -> {
            if (stored.length == 0) {
                return stored;
            }
            Envelope envelope = new Envelope(key, stored);
            envelope.checkLength(stored);
            return open(key, envelope, (opened, cipher) -> opened.openWhole(cipher, stored));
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
        try {
            byte[] plain = open(key, envelope, (opened, cipher) -> opened.open(cipher, segments, offset, length));
            envelopes.put(key, envelope);
            return plain;
        } catch (Refused unknownKey) {
            // Damage that runs on from the key's id into the length shows only against the whole object.
            envelope.checkLength(store.require(key));
            throw unknownKey;
        }
    }

    private byte[] open(String key, Envelope envelope, BiFunction<Envelope, StreamingAead, byte[]> opening) {
        Keys current = keys.current();
        if (current.cipher(envelope.keyId()).isEmpty() && ids.rulesOut(envelope.keyId(), current)) {
            throw new Damaged(key, "it names a key that this store has never had");
        }
        return keys.open(current, key, envelope, opening);
    }

    private StreamingAead cipher(String key, int id) {
        return keys.cipher(keys.current(), key, id);
    }
}
