package cutline.restore.preview;

/** Some documents and their size. */
record Amount(long documents, long bytes) {
    static final Amount NONE = new Amount(0, 0);

    Amount plus(Amount other) {
        return new Amount(documents + other.documents, bytes + other.bytes);
    }
}
