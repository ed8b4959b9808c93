package cutline.store;

import com.google.common.primitives.Bytes;
import com.google.crypto.tink.StreamingAead;
import cutline.base.Damaged;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;

/**
 * The stored form of an encrypted object: a label (format, key id, plain length) and then a Tink stream. The label and
 * the object's name are the stream's associated data. An instance holds the label and the stream's own header, which
 * is all that is needed to decrypt any run of segments.
 */
final class Envelope {
    private static final int FORMAT = 0x434C_4501; // "CLE" and version 1
    private static final int LABEL_BYTES = 3 * Integer.BYTES;
    private static final int NONCE_PREFIX_BYTES = 7;
    private static final int STREAM_HEADER_BYTES = 1 + Keys.KEY_BYTES + NONCE_PREFIX_BYTES;
    private static final int TAG_BYTES = 16;
    private static final int PLAIN_SEGMENT_BYTES = Keys.SEGMENT_BYTES - TAG_BYTES;
    static final int HEAD_BYTES = LABEL_BYTES + STREAM_HEADER_BYTES;

    private final String name;
    private final byte[] head;
    private final int keyId;
    private final int plainLength;

    /** {@code start} is the beginning of the stored object. */
    Envelope(String name, byte[] start) {
        if (!isOne(start)) {
            throw new Damaged(name, "it is not encrypted in a format that this release knows");
        }
        this.name = name;
        this.head = Arrays.copyOf(start, HEAD_BYTES);
        ByteBuffer label = ByteBuffer.wrap(start).position(Integer.BYTES);
        this.keyId = label.getInt();
        this.plainLength = label.getInt();
        if (plainLength <= 0) {
            throw new Damaged(name, "its length is not valid");
        }
    }

    static boolean isOne(byte[] start) {
        return start.length >= HEAD_BYTES && ByteBuffer.wrap(start).getInt() == FORMAT;
    }

    static byte[] seal(String name, byte[] plain, int keyId, StreamingAead cipher) {
        ByteBuffer stored = ByteBuffer.allocate(Math.toIntExact(storedLength(plain.length)))
                .putInt(FORMAT)
                .putInt(keyId)
                .putInt(plain.length);
        try (OutputStream out = cipher.newEncryptingStream(into(stored), associatedData(name, stored.array()))) {
            out.write(plain);
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("cannot encrypt " + name, e);
        }
        return stored.array();
    }

    /** Where the segment that holds a plain byte starts in the stored object. The first one takes in the head. */
    static long segmentStart(long plainOffset) {
        long segment = segmentOf(plainOffset);
        return segment == 0 ? 0 : LABEL_BYTES + segment * Keys.SEGMENT_BYTES;
    }

    static long segmentEnd(long plainOffset) {
        return LABEL_BYTES + (segmentOf(plainOffset) + 1) * Keys.SEGMENT_BYTES;
    }

    int keyId() {
        return keyId;
    }

    Envelope withKeyId(int id) {
        return new Envelope(
                name, ByteBuffer.wrap(head.clone()).putInt(Integer.BYTES, id).array());
    }

    /** This needs no key. */
    void checkLength(byte[] stored) {
        if (stored.length != storedLength(plainLength)) {
            throw new Damaged(name, "it is not as long as it was written");
        }
    }

    byte[] openWhole(StreamingAead cipher, byte[] stored) {
        checkLength(stored);
        return open(cipher, stored, 0, plainLength);
    }

    /** {@code segments} is what the store holds from {@link #segmentStart} of {@code offset} on. */
    byte[] open(StreamingAead cipher, byte[] segments, long offset, int length) {
        ByteBuffer plain = ByteBuffer.allocate(Math.clamp(plainLength - offset, 0, length));
        SeekableByteChannel stream = new FetchedBytes(
                ByteBuffer.wrap(head).slice(LABEL_BYTES, STREAM_HEADER_BYTES),
                segmentStart(offset) - LABEL_BYTES,
                ByteBuffer.wrap(segments),
                storedLength(plainLength) - LABEL_BYTES);
        try (SeekableByteChannel in = cipher.newSeekableDecryptingChannel(stream, associatedData(name, head))) {
            // Even an empty read opens a segment, because nothing else vouches for the length.
            in.position(Math.min(offset, plainLength - 1));
            ByteBuffer target = plain.hasRemaining() ? plain : ByteBuffer.allocate(1);
            while (target.hasRemaining()) {
                if (in.read(target) <= 0) {
                    throw new EOFException();
                }
            }
            return plain.array();
        } catch (IOException | GeneralSecurityException e) {
            throw new Damaged(name, "it fails authentication, so it was changed, cut short or moved", e);
        }
    }

    private static long segmentOf(long plainOffset) {
        return (plainOffset + STREAM_HEADER_BYTES) / PLAIN_SEGMENT_BYTES;
    }

    static long storedLength(long plainLength) {
        return HEAD_BYTES + plainLength + (segmentOf(plainLength - 1) + 1) * TAG_BYTES;
    }

    private static byte[] associatedData(String name, byte[] start) {
        return Bytes.concat(Arrays.copyOf(start, LABEL_BYTES), name.getBytes(StandardCharsets.UTF_8));
    }

    private static OutputStream into(ByteBuffer buffer) {
        return new OutputStream() {
            @Override
            public void write(int value) {
                buffer.put((byte) value);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                buffer.put(bytes, offset, length);
            }
        };
    }
}
