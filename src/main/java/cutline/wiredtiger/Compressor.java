package cutline.wiredtiger;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import cutline.base.Refused;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.xerial.snappy.Snappy;

/** The values of a table's {@code block_compressor} that we can read and write. */
public enum Compressor {
    NONE {
        @Override
        int compress(byte[] page, int offset, int length, byte[] into, int at) {
            throw new UnsupportedOperationException();
        }

        @Override
        void decompress(byte[] block, int offset, int length, byte[] into, int at, int expected) {
            throw new Malformed("a page is compressed, and the table has no compressor");
        }
    },

    SNAPPY {
        @Override
        int compress(byte[] page, int offset, int length, byte[] into, int at) {
            try {
                return Snappy.compress(page, offset, length, into, at);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        void decompress(byte[] block, int offset, int length, byte[] into, int at, int expected) {
            try {
                // The library writes as much as the block says, whatever room there is.
                requireLength(Snappy.uncompressedLength(block, offset, length), expected);
                Snappy.uncompress(block, offset, length, into, at);
            } catch (IOException e) {
                throw new Malformed("a page is not snappy: " + e.getMessage());
            }
        }
    },

    ZSTD {
        @Override
        int compress(byte[] page, int offset, int length, byte[] into, int at) {
            return ZSTD_COMPRESSOR.get().compressByteArray(into, at, into.length - at, page, offset, length);
        }

        @Override
        void decompress(byte[] block, int offset, int length, byte[] into, int at, int expected) {
            try {
                requireLength(
                        ZSTD_DECOMPRESSOR.get().decompressByteArray(into, at, expected, block, offset, length),
                        expected);
            } catch (ZstdException e) {
                throw new Malformed("a page is not zstd: " + e.getMessage());
            }
        }
    };

    /** The server's default is 6. It reads any level, and uses its own when it next writes a page. */
    private static final int ZSTD_LEVEL = 1;

    private static final ThreadLocal<ZstdCompressCtx> ZSTD_COMPRESSOR =
            ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(ZSTD_LEVEL));
    private static final ThreadLocal<ZstdDecompressCtx> ZSTD_DECOMPRESSOR =
            ThreadLocal.withInitial(ZstdDecompressCtx::new);

    /** By the server's name for it, which for none may be empty. */
    public static Optional<Compressor> find(String name) {
        return name.isEmpty()
                ? Optional.of(NONE)
                : Arrays.stream(values())
                        .filter(each -> each.serverName().equals(name))
                        .findAny();
    }

    public static Compressor named(String name) {
        return find(name).orElseThrow(() -> new Refused("cannot write tables that are compressed with " + name));
    }

    public String serverName() {
        return name().toLowerCase(Locale.ROOT);
    }

    abstract int compress(byte[] page, int offset, int length, byte[] into, int at);

    abstract void decompress(byte[] block, int offset, int length, byte[] into, int at, int expected);

    private static void requireLength(int actual, int expected) {
        if (actual != expected) {
            throw new Malformed("a page of " + expected + " bytes decompresses to " + actual);
        }
    }
}
