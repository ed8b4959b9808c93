package cutline.store;

import java.util.Optional;
import java.util.stream.Stream;

/** The kinds of store, by what their addresses start with. */
public enum Scheme {
    S3("s3://", "BUCKET/PREFIX"),
    FILE("file://", "/FOLDER"),
    AZURE("az://", "CONTAINER/PREFIX"),
    GOOGLE("gs://", "BUCKET/PREFIX");

    private final String start;
    private final String rest;

    Scheme(String start, String rest) {
        this.start = start;
        this.rest = rest;
    }

    static Optional<Scheme> of(String url) {
        return Stream.of(values())
                .filter(scheme -> url.strip().regionMatches(true, 0, scheme.start, 0, scheme.start.length()))
                .findAny();
    }

    /** Whether an address leaves out something that each host has for itself: the Azure account, or what is mounted. */
    public boolean dependsOnHost() {
        return this == AZURE || this == FILE;
    }

    /** How such an address is written. */
    String form() {
        return start + rest;
    }

    @Override
    public String toString() {
        return start;
    }
}
