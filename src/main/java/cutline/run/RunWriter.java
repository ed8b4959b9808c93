package cutline.run;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.ImmutableLongArray;
import cutline.base.ClusterTime;
import cutline.bson.NameCheck;
import cutline.bson.RawDocument;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds one run in memory from versions in order. It compresses as it goes, and keeps no large body. */
public final class RunWriter {
    /** Finishing a run holds its stored bytes twice, so data that does not compress is cut sooner. */
    private static final long MAX_CUT_STORED_BYTES = 20 << 20;

    private final BlockWriter block;
    private final List<byte[]> parts = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private final List<Key> lastKeys = new ArrayList<>();
    private final ImmutableLongArray.Builder keyHashes = ImmutableLongArray.builder();
    private final NameCheck names = new NameCheck();
    private boolean regular = true;
    private @Nullable Key firstKey;
    private @Nullable Version last;
    private ClusterTime oldest = ClusterTime.MAX;
    private ClusterTime newest = ClusterTime.MIN;
    private boolean shortened;
    private long versions;
    private long rawBytes;
    private long size;
    private long storedBytes;

    public RunWriter() {
        this(Packing.QUICK);
    }

    private RunWriter(Packing packing) {
        this.block = new BlockWriter(packing);
    }

    /** One run of at least one version. */
    public static RunBytes write(Iterable<Version> sorted) {
        RunWriter writer = new RunWriter();
        sorted.forEach(writer::add);
        return writer.finish();
    }

    /**
     * Cuts a sorted stream into runs whose {@link #size} is about {@code runBytes}, each built when it is asked for. It
     * goes a little over to keep a key's versions together.
     */
    public static Iterator<RunBytes> cut(Iterator<Version> sorted, long runBytes) {
        return cut(sorted, runBytes, Packing.QUICK);
    }

    public static Iterator<RunBytes> cut(Iterator<Version> sorted, long runBytes, Packing packing) {
        PeekingIterator<Version> versions = Iterators.peekingIterator(sorted);
        return new AbstractIterator<>() {
            @Override
            protected @Nullable RunBytes computeNext() {
                RunWriter writer = new RunWriter(packing);
                while (versions.hasNext() && writer.hasRoom(versions.peek(), runBytes)) {
                    writer.add(versions.next());
                }
                return writer.isEmpty() ? endOfData() : writer.finish();
            }
        };
    }

    /** Whether a run that takes it can still be {@linkplain RunRef#regular regular}. */
    public static boolean isRegular(Version version, NameCheck names) {
        return isRegular(version.key(), version.body(), 0, version.body().length, names);
    }

    private static boolean isRegular(Key key, byte[] body, int offset, int length, NameCheck names) {
        return length == 0 || key.isMadeUp() || names.passes(body, offset, length);
    }

    public void add(Version version) {
        add(version, version.body(), 0, version.body().length);
    }

    /** Adds {@code head} with another body, which then needs no array of its own. */
    public void add(Version head, RawDocument body) {
        add(head, body.bytes(), body.offset(), body.length());
    }

    private void add(Version version, byte[] body, int offset, int length) {
        Key key = version.key();
        checkArgument(last == null || last.compareTo(version) <= 0, "versions are out of order at key %s", key);
        if (last != null && !block.hasRoomFor(key.bytes().length + length)) {
            endBlock(last.key());
        }
        if (last == null) {
            firstKey = key.floor();
            shortened = key.isLong();
        }
        if (last == null || !last.key().sameCollection(key)) {
            keyHashes.add(KeyFilter.hash(Key.first(key.collection())));
        }
        if (last == null || !last.key().equals(key)) {
            keyHashes.add(KeyFilter.hash(key));
        }
        last = length < Block.TARGET_BYTES ? version : version.withoutBody();
        oldest = oldest.min(version.time());
        newest = newest.max(version.time());
        regular = regular && isRegular(key, body, offset, length, names);
        versions++;
        rawBytes += length;
        size += key.bytes().length + length;
        block.add(version, body, offset, length);
        if (block.isFull()) {
            endBlock(key);
        }
    }

    public boolean isEmpty() {
        return versions == 0;
    }

    /** The bytes of the keys and bodies added so far. */
    public long size() {
        return size;
    }

    /** Call once, after at least one version. */
    public RunBytes finish() {
        checkState(!isEmpty(), "a run cannot be empty");
        if (block.rawBytes() > 0) {
            endBlock(Objects.requireNonNull(last).key());
        }
        int largestBlock = blocks.stream().mapToInt(Block::rawBytes).max().orElseThrow();
        RunRef run = new RunRef(
                "",
                0,
                storedBytes,
                versions,
                rawBytes,
                largestBlock,
                Objects.requireNonNull(firstKey),
                lastKeys.getLast(),
                oldest,
                newest,
                regular ? true : null);
        parts.add(new RunIndex(run, blocks, lastKeys, KeyFilter.of(keyHashes.build()), shortened).encode());
        byte[] bytes = Bytes.concat(parts.toArray(byte[][]::new));
        parts.clear();
        int length = bytes.length;
        return new RunBytes(bytes, object -> run.storedAs(object, length));
    }

    private boolean hasRoom(Version next, long runBytes) {
        if (last == null) {
            return true;
        }
        long limit = last.key().equals(next.key()) ? runBytes + runBytes / 4 : runBytes;
        return size + next.body().length <= limit && storedBytes + next.body().length <= MAX_CUT_STORED_BYTES;
    }

    private void endBlock(Key lastKey) {
        int raw = block.rawBytes();
        byte[] stored = block.take();
        parts.add(stored);
        blocks.add(new Block(storedBytes, stored.length, raw, Block.checksum(stored, 0, stored.length)));
        lastKeys.add(lastKey.ceiling());
        shortened |= lastKey.isLong();
        storedBytes += stored.length;
    }
}
