package cutline.store;

/** Opens the store at an address, with the credentials of this process. */
public final class Stores {
    private Stores() {}

    /** Sends no request. The result is safe for many threads, and holds connections until it is closed. */
    public static ObjectStore open(StoreAddress address) {
        return new S3Store(address, S3Clients.standardCredentials(address));
    }
}
