package cutline.store;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.crypto.tink.StreamingAead;
import cutline.base.Damaged;
import cutline.base.Refused;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that one store is read and written with. They follow the key file only while it opens that store's mark, so
 * another store's file at the same path, even for a moment, spoils nothing.
 */
final class ProvenKeys {
    private static final Logger LOG = LoggerFactory.getLogger(ProvenKeys.class);

    private final KeyFile file;
    private @Nullable Proof proof;
    private @Nullable Keys rejected;

    private record Proof(Keys keys, String name, byte[] mark) {}

    ProvenKeys(KeyFile file) {
        this.file = file;
    }

    /** Returns the text of the mark, or of what stands for it. Throws if neither the file nor the keys in use open it. */
    synchronized byte[] prove(String name, byte[] mark) {
        Keys inUse = current();
        Keys keys = opens(inUse, name, mark) ? inUse : file.keys();
        byte[] text = open(keys, name, mark);
        proof = new Proof(keys, name, mark);
        return text;
    }

    /** Until a mark is proved, which is in order to write one, these are the file's. */
    synchronized Keys current() {
        Keys latest = file.keys();
        if (proof == null) {
            return latest;
        }
        if (!latest.equals(proof.keys()) && !latest.equals(rejected)) {
            // A copy from before a rotation opens the mark, but not what was written since.
            if (opens(latest, proof.name(), proof.mark())
                    && latest.cipher(proof.keys().primaryId()).isPresent()) {
                proof = new Proof(latest, proof.name(), proof.mark());
            } else {
                rejected = latest;
                LOG.warn("{} does not open this store any more, so its earlier keys stay in use", file);
            }
        }
        return proof.keys();
    }

    StreamingAead cipher(Keys keys, String object, int id) {
        return keys.cipher(id)
                .orElseThrow(() -> Refused.forLackOfKey("wrong key: stored object " + object + " is encrypted with key "
                        + Integer.toUnsignedString(id) + ", which is not in " + file + ". Point " + KeyFile.VARIABLE
                        + " at the latest copy of this store's key file." + KeyFile.OTHER_STORE));
    }

    /**
     * The key id is authenticated too. So if a key in hand opens the object under its own id, the id was changed. Other damage
     * can keep it shut, but ids are random, so one that is within a byte of an id in hand was changed as well.
     */
    byte[] open(Keys keys, String object, Envelope envelope, BiFunction<Envelope, StreamingAead, byte[]> opening) {
        if (keys.cipher(envelope.keyId()).isEmpty()) {
            for (int id : keys.ids()) {
                if (differInOneByte(id, envelope.keyId())
                        || succeeds(() -> opening.apply(envelope.withKeyId(id), cipher(keys, object, id)))) {
                    throw new Damaged(object, "the id of its key was changed");
                }
            }
        }
        return opening.apply(envelope, cipher(keys, object, envelope.keyId()));
    }

    private static boolean differInOneByte(int one, int other) {
        return Bytes.asList(Ints.toByteArray(one ^ other)).stream()
                        .filter(difference -> difference != 0)
                        .count()
                == 1;
    }

    private boolean opens(Keys keys, String name, byte[] mark) {
        return succeeds(() -> open(keys, name, mark));
    }

    private static boolean succeeds(Supplier<byte[]> opening) {
        try {
            byte[] _ = opening.get();
            return true;
        } catch (Refused | Damaged otherKeys) {
            return false;
        }
    }

    private byte[] open(Keys keys, String name, byte[] mark) {
        return open(keys, name, new Envelope(name, mark), (envelope, cipher) -> envelope.openWhole(cipher, mark));
    }

    @Override
    public String toString() {
        return file.toString();
    }
}
