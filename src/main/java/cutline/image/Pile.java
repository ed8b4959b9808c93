package cutline.image;

import cutline.base.ClusterTime;
import cutline.run.Key;
import cutline.run.RunBytes;
import cutline.run.RunWriter;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;

/**
 * Documents that wait to be sorted into a run. They lie in pages that are used again and again: as arrays of their
 * own they would outlive the young generation, and be copied by every collection.
 */
final class Pile {
    private static final int PAGE_BYTES = 256 << 10;
    /** The objects and array headers that describe one document. */
    private static final int OVERHEAD_BYTES = 100;

    private static final Comparator<Image> ORDER =
            Comparator.comparing(Image::key).thenComparing(Image::time).thenComparingLong(Image::ordinal);

    private final Queue<byte[]> sparePages;
    private final List<byte[]> pages = new ArrayList<>();
    private final List<Image> images = new ArrayList<>();
    private int usedOfLastPage = PAGE_BYTES;
    private long heapBytes;

    private record Image(Key key, ClusterTime time, long ordinal, byte[] page, int offset, int length) {
        Version version() {
            byte[] body = length == page.length ? page : Arrays.copyOfRange(page, offset, offset + length);
            return new Version(key, time, ordinal, Version.Kind.IMAGE, body);
        }
    }

    Pile(Queue<byte[]> sparePages) {
        this.sparePages = sparePages;
    }

    void add(Key key, ClusterTime time, long ordinal, byte[] document) {
        heapBytes += OVERHEAD_BYTES + key.bytes().length + document.length;
        if (document.length > PAGE_BYTES / 8) {
            images.add(new Image(key, time, ordinal, document, 0, document.length));
            return;
        }
        if (usedOfLastPage + document.length > PAGE_BYTES) {
            pages.add(Objects.requireNonNullElseGet(sparePages.poll(), () -> new byte[PAGE_BYTES]));
            usedOfLastPage = 0;
        }
        System.arraycopy(document, 0, pages.getLast(), usedOfLastPage, document.length);
        images.add(new Image(key, time, ordinal, pages.getLast(), usedOfLastPage, document.length));
        usedOfLastPage += document.length;
    }

    long heapBytes() {
        return heapBytes;
    }

    /** Empties the pile into one run, or none. */
    List<RunBytes> takeRun() {
        images.sort(ORDER);
        RunWriter writer = new RunWriter();
        images.forEach(image -> writer.add(image.version()));
        images.clear();
        sparePages.addAll(pages);
        pages.clear();
        usedOfLastPage = PAGE_BYTES;
        heapBytes = 0;
        return writer.isEmpty() ? List.of() : List.of(writer.finish());
    }
}
