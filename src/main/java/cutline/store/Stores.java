package cutline.store;

/** Opens the store at an address, with the credentials and the key file of this process. */
public final class Stores {
    private Stores() {}

    /**
     * Sends no request. The result is safe for many threads, and holds connections until it is closed. Its calls throw
     * {@link cutline.base.Refused} if the key file, or the lack of one, does not suit the store.
     */
    public static ObjectStore open(StoreAddress address) {
        return new MarkedStore(
                new S3Store(address, S3Clients.standardCredentials(address)),
                KeyFile.fromEnvironment().orElse(null));
    }
}
