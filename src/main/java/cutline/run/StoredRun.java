package cutline.run;

import com.google.common.collect.Iterators;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import java.util.Iterator;

/** A whole run in memory. It needs nothing but the object's bytes. */
public final class StoredRun {
    private final RunIndex index;
    private final byte[] bytes;

    private StoredRun(RunIndex index, byte[] bytes) {
        this.index = index;
        this.bytes = bytes;
        require(index.run().storedBytes() == bytes.length, "its length is not what its index says");
    }

    public static StoredRun of(String object, byte[] bytes) {
        return new StoredRun(RunIndex.decode(object, bytes), bytes);
    }

    static StoredRun of(RunRef expected, byte[] bytes) {
        return new StoredRun(RunIndex.decode(expected, bytes), bytes);
    }

    public RunRef ref() {
        return index.run();
    }

    public Cursor<Version> versions() {
        return Cursor.of(Iterators.concat(Iterators.transform(index.blocks().iterator(), this::read)), () -> {});
    }

    /** Throws {@link Damaged} if any byte has changed. It decompresses nothing. */
    public void checkSums() {
        index.blocks().forEach(block -> block.check(ref().object(), bytes, 0));
    }

    /** Throws {@link Damaged} unless the blocks are sound and in order, and the index and filter describe them. */
    public void check() {
        Version last = null;
        long versions = 0;
        long rawBytes = 0;
        for (int i = 0; i < index.blocks().size(); i++) {
            for (Iterator<Version> block = read(index.blocks().get(i)); block.hasNext(); ) {
                Version version = block.next();
                require(
                        last == null ? version.key().floor().equals(ref().firstKey()) : last.compareTo(version) <= 0,
                        "its versions are out of order");
                require(isIndexed(version.key(), version.time()), "its index leaves out a version");
                last = version;
                versions++;
                rawBytes += version.body().length;
            }
            require(
                    last != null && last.key().ceiling().equals(index.lastKeys().get(i)),
                    "its index gives a wrong key");
        }
        require(versions == ref().versions() && rawBytes == ref().rawBytes(), "its index gives wrong totals");
    }

    private boolean isIndexed(Key key, ClusterTime time) {
        return !time.isBefore(ref().oldest())
                && !time.isAfter(ref().newest())
                && index.filter().mayContain(key)
                && index.filter().mayContain(Key.first(key.collection()));
    }

    private Iterator<Version> read(Block block) {
        return block.read(ref().object(), bytes, 0);
    }

    private void require(boolean holds, String problem) {
        if (!holds) {
            throw new Damaged(ref().object(), problem);
        }
    }
}
