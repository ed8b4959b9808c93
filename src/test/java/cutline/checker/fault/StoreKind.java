package cutline.checker.fault;

import cutline.store.Scheme;

/** What serves a sandbox's store. */
public enum StoreKind {
    /** The directory server, whose files and requests the checker can reach. */
    S3(Scheme.S3),
    /** A bucket with Object Lock. */
    MINIO(Scheme.S3),
    AZURE(Scheme.AZURE),
    GOOGLE(Scheme.GOOGLE),
    FILE(Scheme.FILE);

    private final Scheme scheme;

    StoreKind(Scheme scheme) {
        this.scheme = scheme;
    }

    Scheme scheme() {
        return scheme;
    }
}
