package cutline.run;

import cutline.run.Version.Kind;
import java.util.Iterator;
import java.util.List;

/** Decodes what {@link BlockWriter} wrote. */
final class BlockReader {
    /** A kind is stored as its place in this list. */
    static final List<Kind> KINDS = List.of(Kind.IMAGE, Kind.INSERT, Kind.REPLACE, Kind.DIFF, Kind.DELETE, Kind.DDL);

    private static final Kind[] KIND_AT = KINDS.toArray(Kind[]::new);

    private final Input input;
    private int previousKeyLength;
    private long time;

    BlockReader(String object, byte[] raw, int length) {
        input = new Input(object, raw, 0, length);
    }

    boolean hasNext() {
        return input.remaining() > 0;
    }

    /** Give it the same view each time, as each key is stored relative to the last. */
    void next(VersionView view) {
        int shared = input.atMost(previousKeyLength);
        int rest = input.atMost(Integer.MAX_VALUE);
        view.changeKey(shared, input.array(), input.skip(rest), rest);
        input.require(view.keyLength >= Key.UUID_BYTES, "a key is too short");
        previousKeyLength = view.keyLength;
        time ^= input.varint();
        view.time = time;
        view.ordinal = input.varint();
        view.kind = KIND_AT[input.atMost(KIND_AT.length - 1)];
        view.body = input.array();
        view.bodyLength = input.atMost(Integer.MAX_VALUE);
        view.bodyOffset = input.skip(view.bodyLength);
    }

    /** Copies of them all. It lets go of the block with the last, as a block may be as large as the largest document. */
    Iterator<Version> versions() {
        return new Iterator<>() {
            private VersionView view = new VersionView();

            @Override
            public boolean hasNext() {
                return BlockReader.this.hasNext();
            }

            @Override
            public Version next() {
                BlockReader.this.next(view);
                Version version = view.toVersion();
                if (!hasNext()) {
                    input.release();
                    view = new VersionView();
                }
                return version;
            }
        };
    }
}
