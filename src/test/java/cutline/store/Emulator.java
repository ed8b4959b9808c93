package cutline.store;

/** A cloud's storage on loopback, with the bucket {@code backups}. */
public interface Emulator extends AutoCloseable {
    String endpoint();

    @Override
    void close();
}
