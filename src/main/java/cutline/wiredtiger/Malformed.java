package cutline.wiredtiger;

/** Bytes that break the format. Whoever knows their file reports it as a {@link CorruptFile}. */
final class Malformed extends IllegalArgumentException {
    Malformed(String problem) {
        super(problem);
    }
}
