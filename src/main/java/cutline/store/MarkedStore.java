package cutline.store;

import cutline.base.Damaged;
import cutline.base.Refused;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a store all plain or all under one key file. The first write to a store leaves a mark, and every process reads
 * it before anything else. Without that, an agent started with no key would write readable data among the encrypted.
 */
final class MarkedStore implements ObjectStore {
    static final String MARK = "encryption";
    private static final byte[] MARK_TEXT = "cutline store, format 1\n".getBytes(StandardCharsets.US_ASCII);

    private final ObjectStore raw;
    private final @Nullable KeyFile keyFile;
    private final ObjectStore store;
    private volatile boolean markMatches;

    MarkedStore(ObjectStore raw, @Nullable KeyFile keyFile) {
        this.raw = raw;
        this.keyFile = keyFile;
        this.store = keyFile == null ? raw : new EncryptedStore(raw, keyFile);
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        if (!isMarked()) {
            store.putIfAbsent(MARK, MARK_TEXT);
            accept(raw.require(MARK));
        }
        return store.putIfAbsent(key, bytes);
    }

    @Override
    public Optional<byte[]> get(String key) {
        return checked().get(key);
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        return checked().getRange(key, offset, length);
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        boolean mayMeetMark = MARK.startsWith(prefix) && limit < Integer.MAX_VALUE;
        return checked().list(prefix, mayMeetMark ? limit + 1 : limit).stream()
                .filter(object -> !object.key().equals(MARK))
                .limit(limit)
                .toList();
    }

    @Override
    public void delete(String key) {
        checked().delete(key);
    }

    @Override
    public void close() {
        store.close();
    }

    /** A store with no mark has not been written to, and a reader leaves it so. */
    private ObjectStore checked() {
        isMarked();
        return store;
    }

    private boolean isMarked() {
        if (!markMatches) {
            raw.get(MARK).ifPresent(this::accept);
        }
        return markMatches;
    }

    private void accept(byte[] mark) {
        if (keyFile == null && Envelope.isOne(mark)) {
            throw new Refused("this store is encrypted, and no key was given. Set " + KeyFile.VARIABLE
                    + " to the path of its key file, for every agent and command.");
        }
        if (keyFile != null && Arrays.equals(mark, MARK_TEXT)) {
            throw new Refused("this store is not encrypted, but " + KeyFile.VARIABLE + " names " + keyFile
                    + ". Unset it, or start encrypted backups with 'cutline init' and a new prefix.");
        }
        if (!Arrays.equals(Envelope.isOne(mark) ? store.require(MARK) : mark, MARK_TEXT)) {
            throw new Damaged(
                    MARK, "it is not in a format that this release knows. Check that the endpoint is an S3 server");
        }
        markMatches = true;
    }
}
