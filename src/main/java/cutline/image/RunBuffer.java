package cutline.image;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Documents that wait to be sorted into a run. They lie in pages that are used again and again: as arrays of their
 * own they would outlive the young generation, and be copied by every collection.
 */
final class RunBuffer {
    private static final int PAGE_BYTES = 2 << 20;
    /** The objects and array headers that describe one document. */
    private static final int OVERHEAD_BYTES = 100;

    private static final byte[] NO_BODY = {};

    private final List<byte[]> pages = new ArrayList<>();
    private List<Image> images = new ArrayList<>();
    private int page;
    private int usedOfPage;
    private long heapBytes;

    private record Image(Version head, RawDocument body) {}

    /** Copies the document. */
    void add(Key key, ClusterTime time, long ordinal, RawDocument document) {
        heapBytes += OVERHEAD_BYTES + key.bytes().length + document.length();
        images.add(new Image(new Version(key, time, ordinal, Version.Kind.IMAGE, NO_BODY), keep(document)));
    }

    long heapBytes() {
        return heapBytes;
    }

    /** Empties the pile, in order. Each version comes without its body. */
    void drain(BiConsumer<Version, RawDocument> sink) {
        takeImages().forEach(image -> sink.accept(image.head(), image.body()));
    }

    /** Empties the runBuffer. Nothing may be added until the result has been read. */
    Cursor<Version> takeSorted() {
        return Cursor.of(takeImages())
                .map(image -> new Version(
                        image.head().key(),
                        image.head().time(),
                        image.head().ordinal(),
                        Version.Kind.IMAGE,
                        image.body().copy()));
    }

    /** For a pile that will not be needed for a while. */
    void freePagesIfEmpty() {
        if (images.isEmpty()) {
            pages.clear();
        }
    }

    private List<Image> takeImages() {
        List<Image> taken = images;
        taken.sort(Comparator.comparing(Image::head));
        images = new ArrayList<>();
        page = 0;
        usedOfPage = 0;
        heapBytes = 0;
        return taken;
    }

    private RawDocument keep(RawDocument document) {
        int length = document.length();
        if (length > PAGE_BYTES / 2) {
            return RawDocument.of(document.copy());
        }
        if (usedOfPage + length > PAGE_BYTES) {
            heapBytes += PAGE_BYTES - usedOfPage;
            page++;
            usedOfPage = 0;
        }
        if (page == pages.size()) {
            pages.add(new byte[PAGE_BYTES]);
        }
        System.arraycopy(document.bytes(), document.offset(), pages.get(page), usedOfPage, length);
        usedOfPage += length;
        return new RawDocument(pages.get(page), usedOfPage - length);
    }
}
