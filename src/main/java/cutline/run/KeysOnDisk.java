package cutline.run;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A set of any number of keys, in a local file. The heap holds the first of each page. Thread-safe. */
public final class KeysOnDisk implements AutoCloseable {
    private static final int KEYS_IN_A_PAGE = 128;

    private final LocalFile file = new LocalFile();
    private final NavigableMap<Key, Page> pages = new TreeMap<>();
    private @Nullable Key last;

    private record Page(long position, int length) {}

    /** Keys come in order, and may repeat. */
    public synchronized void addAll(Iterator<Key> sorted) {
        while (sorted.hasNext()) {
            ByteArrayDataOutput page = ByteStreams.newDataOutput();
            Key first = null;
            for (int i = 0; i < KEYS_IN_A_PAGE && sorted.hasNext(); i++) {
                Key key = sorted.next();
                first = first == null ? key : first;
                page.writeInt(key.bytes().length);
                page.write(key.bytes());
                last = key;
            }
            byte[] bytes = page.toByteArray();
            pages.put(first, new Page(file.size(), bytes.length));
            file.append(bytes);
        }
    }

    public synchronized boolean contains(Key key) {
        Map.Entry<Key, Page> entry = last == null || key.compareTo(last) > 0 ? null : pages.floorEntry(key);
        if (entry == null) {
            return false;
        }
        ByteBuffer page = ByteBuffer.wrap(
                file.read(entry.getValue().position(), entry.getValue().length()));
        while (page.hasRemaining()) {
            int length = page.getInt();
            int end = page.position() + length;
            if (Arrays.equals(page.array(), page.position(), end, key.bytes(), 0, key.bytes().length)) {
                return true;
            }
            page.position(end);
        }
        return false;
    }

    @Override
    public synchronized void close() {
        file.close();
    }
}
