package cutline.store;

import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;

/** Opens the store at an address, with the credentials and the key file of this process. */
public final class Stores {
    private Stores() {}

    /**
     * Sends no request. The result is safe for many threads, and holds connections until it is closed. Its calls throw
     * {@link cutline.base.Refused} if the key file, or the lack of one, does not suit the store.
     */
    public static synchronized ObjectStore open(StoreAddress address) {
        return new MarkedStore(
                new S3Store(address, S3Clients.standardCredentials(address)),
                KeyFile.fromEnvironment().orElse(null));
    }

    /** Whether a store that this process can read is encrypted. Any other is refused. */
    public static boolean encrypts() {
        return KeyFile.fromEnvironment().isPresent();
    }

    /** Initialises the SDK's classes, and sends nothing. {@link #open} waits for it rather than race it. */
    public static synchronized void prepare() {
        S3Clients.create(new StoreAddress("none", "", "http://127.0.0.1"), AnonymousCredentialsProvider.create())
                .close();
    }
}
