package cutline.filebuild.peers;

import com.google.common.hash.Hashing;
import cutline.base.Clock;
import cutline.filebuild.peers.RangeOwner.Answer;
import cutline.filebuild.peers.RangeOwner.Delivered;
import cutline.filebuild.peers.RangeOwner.Withheld;
import cutline.store.ForwardingStore;
import cutline.store.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store whose large reads go through their owners in a {@link PeerGroup}. Every build ranks the builds alike for a given
 * range, and its owner is the first that can be reached. So those that remain still share when one is lost.
 */
public final class SharedDownload extends ForwardingStore {
    private static final Logger LOG = LoggerFactory.getLogger(SharedDownload.class);

    /** Smaller reads are few of the bytes, and something usually waits for each. */
    private static final int LEAST_SHARED_BYTES = 32 << 10;

    /** For an owner that keeps answering, and never delivers. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

    /** A block that fails its checksum may have come from a peer, so what is read again comes from the store. */
    private static final Duration ALONE_AFTER_DAMAGE = Duration.ofSeconds(10);

    private final String self;
    private final Clock clock;
    private final List<RemoteOwner> peers = new ArrayList<>();
    private final Map<String, RangeOwner> owners = new HashMap<>();
    private final PeerServer server;
    private volatile Duration aloneUntil;

    private SharedDownload(ObjectStore store, PeerGroup group, long memoryBytes, Clock clock) throws IOException {
        super(store);
        this.self = group.self();
        this.clock = clock;
        this.aloneUntil = clock.uptime();
        List<String> builds = new ArrayList<>(group.others());
        builds.add(self);
        HeldRanges own = new HeldRanges(store, builds, memoryBytes, clock);
        PeerCipher cipher = new PeerCipher(group);
        this.server = new PeerServer(self, cipher, own);
        Thread.ofPlatform().daemon().start(cipher::warmUp);
        owners.put(self, own);
        for (String other : group.others()) {
            peers.add(new RemoteOwner(other, cipher));
            owners.put(other, peers.getLast());
        }
    }

    /**
     * Gives {@code store} itself if this build cannot listen at its address.
     *
     * @param memoryBytes for ranges that wait for a slower build
     */
    public static ObjectStore of(ObjectStore store, PeerGroup group, long memoryBytes, Clock clock) {
        try {
            return new SharedDownload(store, group, memoryBytes, clock);
        } catch (IOException e) {
            LOG.warn("downloading alone, as this build cannot listen at {}: {}", group.self(), e.getMessage());
            return store;
        }
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        if (length >= LEAST_SHARED_BYTES && clock.uptime().compareTo(aloneUntil) >= 0) {
            StoredRange range = new StoredRange(key, offset, length);
            for (RangeOwner owner : ownersInTurn(range)) {
                Answer answer = askPatiently(owner, range);
                if (answer instanceof Delivered(byte[] bytes)) {
                    return bytes;
                }
                if (answer != Withheld.UNREACHABLE) {
                    break;
                }
            }
        }
        return store.getRange(key, offset, length);
    }

    @Override
    public void forgetReplies() {
        aloneUntil = clock.uptime().plus(ALONE_AFTER_DAMAGE);
        store.forgetReplies();
    }

    @Override
    public void close() {
        server.close();
        peers.forEach(RemoteOwner::close);
        store.close();
    }

    private List<RangeOwner> ownersInTurn(StoredRange range) {
        return owners.entrySet().stream()
                .sorted(Comparator.comparingLong(owner -> rank(owner.getKey(), range)))
                .map(Map.Entry::getValue)
                .toList();
    }

    private static long rank(String build, StoredRange range) {
        return Hashing.murmur3_128()
                .newHasher()
                .putUnencodedChars(build)
                .putUnencodedChars(range.object())
                .putLong(range.offset())
                .hash()
                .asLong();
    }

    private Answer askPatiently(RangeOwner owner, StoredRange range) {
        Duration began = clock.uptime();
        Answer answer = owner.ask(self, range);
        while (answer == Withheld.ASK_AGAIN && clock.since(began).compareTo(LONGEST_WAIT) < 0) {
            answer = owner.ask(self, range);
        }
        if (answer == Withheld.ASK_AGAIN && owner instanceof RemoteOwner peer) {
            peer.passOver();
        }
        return answer;
    }
}
