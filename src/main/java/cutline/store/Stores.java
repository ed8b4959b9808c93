package cutline.store;

import cutline.base.Io;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.store.BucketProtection.Versioning;
import cutline.store.ObjectStore.Listed;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiFunction;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/** Opens the store at an address, with the credentials and the key file of this process. */
public final class Stores {
    /** Comes before the key of a record to give that of its spare copy. */
    public static final String SPARES = "spares/";

    static final String LEDGER = "ledger/";

    /** It stands in for a damaged {@code encryption} mark, so a copy needs it too. */
    public static final String FIRST_LEDGER = LEDGER + "999999999999";

    private Stores() {}

    /**
     * Sends no request. The result is safe for many threads, and holds connections until it is closed. Its calls throw
     * {@link cutline.base.Refused} if the key file, or the lack of one, does not suit the store.
     */
    public static synchronized ObjectStore open(StoreAddress address) {
        StoreProfile profile = StoreProfile.read(address.profile());
        ObjectStore store = new MarkedStore(
                paced(client(address, profile)), profile.keyFile().orElse(null));
        List<String> landmarks = address.landmarks();
        return landmarks == null ? store : new CheckedStore(store, () -> requireAll(landmarks, address, store));
    }

    private static void requireAll(List<String> landmarks, StoreAddress address, ObjectStore store) {
        if (store.each(landmarks, prefix -> store.list(prefix, 1)).stream().anyMatch(List::isEmpty)) {
            throw new Refused(address.describe() + " leads this host to another store than the one that --from named."
                    + " Give the command and every agent the same Azure account, mount or profile");
        }
    }

    /** For a store that is being chosen, and may be new. A folder is no store until then, and a bucket needs nothing. */
    public static void create(StoreAddress address) {
        if (address.scheme() == Scheme.FILE) {
            try (FolderStore folder = new FolderStore(address)) {
                folder.mark();
            }
        }
    }

    /** What a folder keeps when it is mounted again, and a copy of its files does not. */
    public static String inodesOf(StoreAddress folder) {
        return Io.get(() -> Files.getAttribute(folder.folder(), "unix:ino") + ","
                + Files.getAttribute(folder.folder().resolve(FolderStore.MARK), "unix:ino"));
    }

    /** The same as {@link #create}, for a copy. A folder that turns out to be where a server keeps {@code source} is refused, and left as it was. */
    public static void createCopyOf(ObjectStore source, StoreAddress address) {
        if (address.scheme() != Scheme.FILE) {
            return;
        }
        try (FolderStore folder = new FolderStore(address)) {
            if (folder.mark()) {
                try {
                    StoreCheck.requireApart(paced(folder), source);
                } catch (RuntimeException e) {
                    folder.tryUnmark();
                    throw e;
                }
            }
        }
    }

    /** The objects as they are stored, with nothing of this host's settings but its region, proxy and authorities. */
    public static ObjectStore openRaw(StoreAddress address, AwsCredentialsProvider credentials) {
        return paced(new S3Store(address, credentials));
    }

    /** The same, but it leaves the mark of a store without encryption. Readers look for that before each request until they find it. */
    public static ObjectStore openPlain(StoreAddress address, AwsCredentialsProvider credentials) {
        return new MarkedStore(openRaw(address, credentials), null);
    }

    /**
     * For an address with an {@code asOf}. {@code reading} is given the objects that were written in {@code folders} after that
     * second, and that earlier store, which also gets them but does not list them.
     */
    public static <T> T withLaterObjects(
            StoreAddress address, List<String> folders, BiFunction<ObjectStore, List<Listed>, T> reading) {
        StoreProfile profile = StoreProfile.read(address.profile());
        EarlierStore earlier = earlier(address, profile);
        try (ObjectStore store =
                new MarkedStore(paced(earlier), profile.keyFile().orElse(null))) {
            return reading.apply(
                    store,
                    folders.stream()
                            .flatMap(folder -> earlier.admitLater(folder).stream())
                            .toList());
        }
    }

    /** Differs once {@link #open} would open the store in another way. Credentials and keys are followed without that. */
    public static Object settingsOf(StoreAddress address) {
        return address.profile() == null ? address : List.of(address, StoreProfile.read(address.profile()));
    }

    /** For an address that is being chosen: other hosts, and its owner, would look for it at Amazon. It sends no request. */
    public static void requireUnredirected(StoreAddress address) {
        if (address.endpoint() != null || address.scheme() != Scheme.S3) {
            return;
        }
        try (S3Store bucket = connect(address, StoreProfile.read(address.profile()))) {
            bucket.redirection().ifPresent(server -> {
                throw new Refused(address + " is meant to be Amazon's, but this host's AWS_ENDPOINT_URL,"
                        + " AWS_ENDPOINT_URL_S3 or endpoint_url would send it to " + server.getHost()
                        + ". Unset that, or give it as the endpoint");
            });
        }
    }

    /** Asks the store's bucket, if it is on S3. */
    public static BucketProtection protection(StoreAddress address) {
        if (address.scheme() != Scheme.S3) {
            Versioning versioning = address.scheme() == Scheme.FILE ? Versioning.UNSUPPORTED : Versioning.UNKNOWN;
            return new BucketProtection(versioning, null, false, null, false, false, List.of());
        }
        try (S3Store bucket = connect(address, StoreProfile.read(address.profile()))) {
            return bucket.survey().protection();
        }
    }

    /** Refuses any store that is not on S3. */
    public static ObjectLocks locks(StoreAddress address) {
        if (address.scheme() != Scheme.S3) {
            throw new Refused(address.describe() + " cannot lock objects, as that takes an S3 bucket with Object Lock");
        }
        return connect(address, StoreProfile.read(address.profile())).locks();
    }

    /** Whether this process's credentials could remove old versions from the store's bucket, which has versioning. */
    public static boolean mayDeleteVersions(StoreAddress address) {
        try (S3Store bucket = connect(address, StoreProfile.read(address.profile()))) {
            String key = StoreCheck.FOLDER + UUID.randomUUID();
            paced(bucket).putIfAbsent(key, new byte[0]);
            return bucket.survey().mayDeleteVersions(key);
        }
    }

    /** Whether an object that a listing shows with {@code listedBytes} holds {@code bytes}, encrypted or not. */
    public static boolean holds(long listedBytes, long bytes) {
        return listedBytes == bytes || listedBytes == Envelope.storedLength(bytes);
    }

    /** Whether a store that this process can read is encrypted. Any other is refused. */
    public static boolean encrypts() {
        return KeyFile.fromEnvironment().isPresent();
    }

    /** Initialises the SDK's classes, and sends nothing. {@link #open} waits for it rather than race it. */
    public static synchronized void prepare() {
        new S3Store(new StoreAddress("none", "", "http://127.0.0.1"), AnonymousCredentialsProvider.create()).close();
    }

    static ObjectStore paced(ObjectStore client) {
        return new PacedStore(StoreTraffic.OF_THIS_PROCESS.counting(client), new SystemClock());
    }

    private static ObjectStore client(StoreAddress address, StoreProfile profile) {
        if (address.asOf() != null) {
            return earlier(address, profile);
        }
        return switch (address.scheme()) {
            case S3 -> connect(address, profile);
            case AZURE -> new AzureStore(address, new AzureClients(StoreProfile::variable));
            case GOOGLE -> new GoogleStore(address, new GoogleClients(StoreProfile::variable));
            case FILE -> new FolderStore(address);
        };
    }

    private static EarlierStore earlier(StoreAddress address, StoreProfile profile) {
        if (address.scheme() != Scheme.S3) {
            throw new Refused("--as-of reads the versions of an S3 bucket, and does not work with " + address.scheme()
                    + " stores. Bring the store back from its own snapshots, and give that to --from.");
        }
        return new EarlierStore(connect(address, profile), Objects.requireNonNull(address.asOf()));
    }

    private static S3Store connect(StoreAddress address, StoreProfile profile) {
        AwsConnections.useForCredentials();
        return new S3Store(address, new StoreCredentials(address), profile, ServerEncryption.of(profile));
    }
}
