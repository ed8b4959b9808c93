package cutline.run;

import cutline.run.Version.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorted streams of versions as one, without exact duplicates, and with no object or copy for a version. Read it with two
 * loops, over {@link #nextKey} and {@link #nextVersion}. The key is good until the next key. A body is good until the next
 * version of any key, unless it is {@linkplain #holdBody held}. For one thread at a time.
 */
public final class MergedVersions implements AutoCloseable {
    private final Supplier<@Nullable List<MergeInput>> laterInputs;
    private final Runnable onClose;
    private final VersionView current = new VersionView();
    private final BlockBuffers buffers = new BlockBuffers(current);
    private List<MergeInput> inputs = List.of();
    /** A binary heap. One input often leads for long stretches, which then costs two comparisons a version. */
    private Entry[] heap = {};

    private int size;
    private boolean hasKey;
    private boolean hasVersion;
    private boolean startsCollection;

    private static final class Entry {
        final MergeInput input;
        final VersionView view;
        /** Whether the view shows no version that is still to be given, and so is only a lower bound. */
        boolean spent = true;

        Entry(MergeInput input) {
            this.input = input;
            this.view = input.view();
        }
    }

    MergedVersions(List<MergeInput> inputs) {
        this(() -> null, () -> {});
        start(inputs);
    }

    /** Each list that {@code laterInputs} gives has only keys after those of the last. Null ends them. */
    MergedVersions(Supplier<@Nullable List<MergeInput>> laterInputs, Runnable onClose) {
        this.laterInputs = laterInputs;
        this.onClose = onClose;
    }

    /** Closing the result closes them all. */
    public static MergedVersions of(List<? extends Cursor<Version>> sorted) {
        return new MergedVersions(
                sorted.stream().<MergeInput>map(MergeInput.OfCursor::new).toList());
    }

    /** Closing the result closes them all. */
    public static MergedVersions of(Cursor<Version> sorted, List<LentVersions> others) {
        return new MergedVersions(Stream.<MergeInput>concat(
                        Stream.of(new MergeInput.OfCursor(sorted)),
                        others.stream().map(MergeInput.OfLent::new))
                .toList());
    }

    /** Passes over what is left of this key's versions. */
    public boolean nextKey() {
        while (nextVersion()) {}
        buffers.hold(VersionView.NOTHING);
        current.body = VersionView.NOTHING;
        while (!settle()) {
            List<MergeInput> later = laterInputs.get();
            if (later == null) {
                hasKey = false;
                return false;
            }
            start(later);
        }
        startsCollection = !hasKey || !current.hasCollectionOf(heap[0].view);
        current.takeKeyOf(heap[0].view);
        hasKey = true;
        hasVersion = false;
        return true;
    }

    /** False once this key has no more. */
    public boolean nextVersion() {
        while (hasKey && settle() && (!hasVersion || heap[0].view.compareKeyTo(current) == 0)) {
            Entry first = heap[0];
            first.spent = true;
            if (!hasVersion || !first.view.repeats(current)) {
                current.takeAllButKeyOf(first.view);
                hasVersion = true;
                return true;
            }
        }
        return false;
    }

    /** Keeps this version's body good until another is held, or the key ends. */
    public void holdBody() {
        buffers.hold(current.body);
    }

    /** Whether the key is the first of its collection. */
    public boolean startsCollection() {
        return startsCollection;
    }

    /** A copy. */
    public Key key() {
        return current.toKey();
    }

    /** Whether the key's {@code _id} part is the first {@code length} bytes of {@code idSortKey}. */
    public boolean hasId(byte[] idSortKey, int length) {
        return Arrays.equals(current.key, Key.UUID_BYTES, current.keyLength, idSortKey, 0, length);
    }

    /** The {@linkplain cutline.base.ClusterTime#value value} of the version's time. */
    public long time() {
        return current.time;
    }

    public long ordinal() {
        return current.ordinal;
    }

    public Kind kind() {
        return current.kind;
    }

    /** The array in which the body lies. It must not be changed. */
    public byte[] body() {
        return current.body;
    }

    public int bodyOffset() {
        return current.bodyOffset;
    }

    public int bodyLength() {
        return current.bodyLength;
    }

    /** A copy. */
    public Version version() {
        return current.toVersion();
    }

    /** Copies of them all. Closing the result closes this. */
    public Cursor<Version> toCursor() {
        return Cursor.until(() -> nextVersion() || (nextKey() && nextVersion()) ? version() : null, this::close);
    }

    @Override
    public void close() {
        onClose.run();
        inputs.forEach(MergeInput::close);
    }

    private void start(List<MergeInput> next) {
        inputs = next;
        heap = next.stream().map(Entry::new).toArray(Entry[]::new);
        size = heap.length;
        for (int place = size / 2 - 1; place >= 0; place--) {
            sink(place);
        }
    }

    /** Brings a version that is still to be given to the top of the heap. False if there is none. */
    private boolean settle() {
        while (size > 0 && heap[0].spent) {
            Entry first = heap[0];
            if (first.input.advance(buffers)) {
                first.spent = false;
            } else {
                first.input.close();
                heap[0] = heap[--size];
            }
            sink(0);
        }
        return size > 0;
    }

    private void sink(int from) {
        Entry entry = heap[from];
        int place = from;
        for (int child = 2 * place + 1; child < size; child = 2 * place + 1) {
            if (child + 1 < size && heap[child + 1].view.isBefore(heap[child].view)) {
                child++;
            }
            if (!heap[child].view.isBefore(entry.view)) {
                break;
            }
            heap[place] = heap[child];
            place = child;
        }
        if (place != from) {
            heap[place] = entry;
        }
    }
}
