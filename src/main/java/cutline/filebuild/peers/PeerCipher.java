package cutline.filebuild.peers;

import com.google.crypto.tink.Aead;
import com.google.crypto.tink.subtle.AesGcmJce;
import cutline.base.Records;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import org.jspecify.annotations.Nullable;

/** What builds send each other, under AES-GCM. An answer opens only with the very question that it answers. */
public final class PeerCipher {
    /** The nonce and the tag. */
    static final int OVERHEAD_BYTES = 28;

    private static final byte[] QUESTION = "question".getBytes(StandardCharsets.US_ASCII);

    private static final int WARM_UP_MESSAGES = 5000;
    private static final int WARM_UP_BYTES = 1024;

    private final Aead cipher;

    /** @param range null to learn only whether the peer is there */
    public record Question(String asker, @Nullable StoredRange range) {}

    PeerCipher(PeerGroup group) {
        try {
            cipher = new AesGcmJce(group.key());
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /**
     * The JVM uses the processor's AES instructions only once their caller has run thousands of times. With messages of
     * megabytes that takes the first gigabyte, at a fortieth of the speed.
     */
    void warmUp() {
        byte[] small = new byte[WARM_UP_BYTES];
        try {
            for (int i = 0; i < WARM_UP_MESSAGES; i++) {
                openAnswer(sealAnswer(small, QUESTION), QUESTION);
            }
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    byte[] seal(Question question) throws GeneralSecurityException {
        return cipher.encrypt(Records.toBytes(question), QUESTION);
    }

    Question openQuestion(byte[] sealed) throws GeneralSecurityException {
        return Records.fromBytes(cipher.decrypt(sealed, QUESTION), Question.class);
    }

    byte[] sealAnswer(byte[] bytes, byte[] sealedQuestion) throws GeneralSecurityException {
        return cipher.encrypt(bytes, sealedQuestion);
    }

    byte[] openAnswer(byte[] sealed, byte[] sealedQuestion) throws GeneralSecurityException {
        return cipher.decrypt(sealed, sealedQuestion);
    }
}
