package cutline.base;

/** This holder has been replaced, or its job has ended. It must stop without writing anything more. */
public final class Fenced extends RuntimeException {
    private final long token;

    public Fenced(String message, long token) {
        super(message);
        this.token = token;
    }

    /** The token that displaced the holder. */
    public long token() {
        return token;
    }
}
