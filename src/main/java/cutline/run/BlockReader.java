package cutline.run;

import cutline.base.ClusterTime;
import cutline.run.Version.Kind;
import java.util.Iterator;
import java.util.List;

/** Decodes what {@link BlockWriter} wrote. */
final class BlockReader implements Iterator<Version> {
    /** A kind is stored as its place in this list. */
    static final List<Kind> KINDS = List.of(Kind.IMAGE, Kind.INSERT, Kind.REPLACE, Kind.DIFF, Kind.DELETE, Kind.DDL);

    private final Input input;
    private byte[] previousKey = {};
    private long time;

    BlockReader(String object, byte[] raw) {
        input = new Input(object, raw, 0, raw.length);
    }

    @Override
    public boolean hasNext() {
        return input.remaining() > 0;
    }

    @Override
    public Version next() {
        Key key = input.key(previousKey, input.atMost(previousKey.length));
        previousKey = key.bytes();
        time ^= input.varint();
        long ordinal = input.varint();
        Kind kind = KINDS.get(input.atMost(KINDS.size() - 1));
        byte[] body = input.string();
        input.releaseIfRead();
        return new Version(key, new ClusterTime(time), ordinal, kind, body);
    }
}
