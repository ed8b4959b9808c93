package cutline.store;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;

/** Shows Tink a whole stream of which only the header and one stretch have been fetched. */
final class FetchedBytes implements SeekableByteChannel {
    private final ByteBuffer header;
    private final long stretchStart;
    private final ByteBuffer stretch;
    private final long size;
    private long position;

    FetchedBytes(ByteBuffer header, long stretchStart, ByteBuffer stretch, long size) {
        this.header = header;
        this.stretchStart = stretchStart;
        this.stretch = stretch;
        this.size = size;
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
        return position < header.limit() ? copy(header, position, into) : copy(stretch, position - stretchStart, into);
    }

    private int copy(ByteBuffer source, long from, ByteBuffer into) throws EOFException {
        if (from < 0 || from >= source.limit()) {
            throw new EOFException("byte " + position + " was not fetched");
        }
        int count = (int) Math.min(into.remaining(), source.limit() - from);
        into.put(source.slice((int) from, count));
        position += count;
        return count;
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public SeekableByteChannel position(long newPosition) {
        position = newPosition;
        return this;
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public int write(ByteBuffer from) {
        throw new NonWritableChannelException();
    }

    @Override
    public SeekableByteChannel truncate(long newSize) {
        throw new NonWritableChannelException();
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public void close() {}
}
