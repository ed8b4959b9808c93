package cutline.archive;

import cutline.run.Version;

/** What a stretch of log added and removed. A delete does not say how large its document was. */
public record Growth(long inserts, long insertedBytes, long deletes) {
    public static final Growth NONE = new Growth(0, 0, 0);

    public Growth plus(Version version) {
        return switch (version.kind()) {
            case INSERT -> new Growth(inserts + 1, insertedBytes + version.body().length, deletes);
            case DELETE -> new Growth(inserts, insertedBytes, deletes + 1);
            default -> this;
        };
    }

    public Growth plus(Growth other) {
        return new Growth(inserts + other.inserts, insertedBytes + other.insertedBytes, deletes + other.deletes);
    }
}
