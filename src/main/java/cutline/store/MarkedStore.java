package cutline.store;

import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import cutline.base.Damaged;
import cutline.base.Refused;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a store all plain or all under one key file. The first write to a store leaves a mark, and every process reads
 * it before anything else. Without that, an agent started with no key would write readable data among the encrypted.
 */
final class MarkedStore implements ObjectStore {
    static final String MARK = "encryption";
    private static final byte[] MARK_TEXT = "cutline store, format 1\n".getBytes(StandardCharsets.US_ASCII);

    private static final Logger LOG = LoggerFactory.getLogger(MarkedStore.class);
    /** A bucket can be emptied, and begun again under another key, while an agent is writing to it. */
    private static final Duration MARK_TRUSTED_FOR = Duration.ofSeconds(30);

    private static final int ROOM_FOR_KEY_IDS = 100;

    private final ObjectStore raw;
    private final @Nullable ProvenKeys keys;
    private final KeyIds ids;
    private final ObjectStore store;
    private final Supplier<Boolean> recentlyMarked;
    private volatile boolean markMatches;

    MarkedStore(ObjectStore raw, @Nullable KeyFile keyFile) {
        this(raw, keyFile, MARK_TRUSTED_FOR);
    }

    MarkedStore(ObjectStore raw, @Nullable KeyFile keyFile, Duration markTrustedFor) {
        this.raw = raw;
        this.keys = keyFile == null ? null : new ProvenKeys(keyFile);
        this.ids = new KeyIds(raw);
        this.store = keys == null ? raw : new EncryptedStore(raw, keys, ids);
        this.recentlyMarked = Suppliers.memoizeWithExpiration(this::mark, markTrustedFor);
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        Preconditions.checkState(recentlyMarked.get());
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
        return withoutMark(prefix, limit, most -> checked().list(prefix, most));
    }

    @Override
    public List<Listed> listAfter(String prefix, String key, int limit) {
        return withoutMark(prefix, limit, most -> checked().listAfter(prefix, key, most));
    }

    /** It leaves out the {@link KeyIds} too. */
    private static List<Listed> withoutMark(String prefix, int limit, IntFunction<List<Listed>> listing) {
        for (long room = MARK.startsWith(prefix) ? 1 : 0; ; room += ROOM_FOR_KEY_IDS) {
            List<Listed> all = listing.apply(Ints.saturatedCast(limit + room));
            List<Listed> shown = all.stream()
                    .filter(object ->
                            !object.key().equals(MARK) && !object.key().startsWith(KeyIds.PREFIX))
                    .limit(limit)
                    .toList();
            if (shown.size() == limit || all.size() < limit + room) {
                return shown;
            }
        }
    }

    @Override
    public void delete(String key) {
        checked().delete(key);
    }

    @Override
    public boolean isThrottling() {
        return raw.isThrottling();
    }

    @Override
    public void close() {
        store.close();
    }

    /** A store with no mark has not been written to, and a reader leaves it so. */
    private ObjectStore checked() {
        if (!markMatches) {
            acceptOrProveOtherwise(() -> raw.get(MARK));
        }
        return store;
    }

    private boolean mark() {
        ids.doubt();
        acceptOrProveOtherwise(() -> raw.get(MARK).or(() -> {
            store.putIfAbsent(MARK, MARK_TEXT);
            return Optional.of(raw.require(MARK));
        }));
        return true;
    }

    private void acceptOrProveOtherwise(Supplier<Optional<byte[]>> mark) {
        try {
            raw.reread(() -> {
                mark.get().ifPresent(this::accept);
                return markMatches;
            });
        } catch (Damaged | Refused doubtful) {
            if (!isDamaged(raw.require(MARK)) || !opensLedger()) {
                throw doubtful;
            }
            LOG.warn("the stored object {} is damaged; the ledger shows that this is the right key, or none", MARK);
            markMatches = true;
        }
    }

    /** A whole mark of a later format is no damage. */
    private boolean isDamaged(byte[] mark) {
        try {
            byte[] text = keys != null && Envelope.isOne(mark) ? keys.prove(MARK, mark) : mark;
            return !new String(text, StandardCharsets.US_ASCII).matches("cutline store, format \\d+\n");
        } catch (Damaged | Refused unreadable) {
            return true;
        }
    }

    /** The ledger's first version was written just after the mark, and in the same way. */
    private boolean opensLedger() {
        Optional<byte[]> first = raw.get(Stores.FIRST_LEDGER);
        if (first.isEmpty() || keys == null) {
            return first.filter(bytes -> new String(bytes, StandardCharsets.US_ASCII).startsWith("CTLD"))
                    .isPresent();
        }
        try {
            keys.prove(Stores.FIRST_LEDGER, first.get());
            return true;
        } catch (Damaged | Refused otherKey) {
            return false;
        }
    }

    private void accept(byte[] mark) {
        if (keys == null && Envelope.isOne(mark)) {
            throw new Refused("this store is encrypted, and no key was given. Set " + KeyFile.VARIABLE
                    + " to the path of its key file, for every agent and command." + KeyFile.OTHER_STORE);
        }
        if (keys != null && Arrays.equals(mark, MARK_TEXT)) {
            throw new Refused("this store is not encrypted, but " + KeyFile.VARIABLE + " names " + keys
                    + ". Unset it, or start encrypted backups with 'cutline init' and a new prefix."
                    + KeyFile.OTHER_STORE);
        }
        if (!Arrays.equals(keys != null && Envelope.isOne(mark) ? keys.prove(MARK, mark) : mark, MARK_TEXT)) {
            throw new Damaged(
                    MARK, "it is not in a format that this release knows. Check that the endpoint is an S3 server");
        }
        markMatches = true;
    }
}
