package cutline.past;

/** Takes documents one at a time. The bytes are reused once the call returns, and must not be changed. */
@FunctionalInterface
public interface DocumentSink {
    void accept(byte[] bytes, int offset, int length);
}
