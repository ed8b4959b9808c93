package cutline.hardware;

/**
 * One group's part of a backup or restore.
 *
 * @param rawBytes of BSON
 * @param storedBytes that it takes in the store
 * @param fileBytes that it takes on one member's disk, or 0 if that is unknown
 */
public record Demand(long rawBytes, long storedBytes, long fileBytes) {
    public static final Demand NONE = new Demand(0, 0, 0);

    public Demand plus(Demand other) {
        return new Demand(rawBytes + other.rawBytes, storedBytes + other.storedBytes, fileBytes + other.fileBytes);
    }
}
