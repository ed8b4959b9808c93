package cutline.filebuild.peers;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * The builds that share a download, each named by the {@code HOST:PORT} at which it listens. They need not all know the
 * same others.
 *
 * @param key encrypts and authenticates all that they say to each other
 */
public record PeerGroup(String self, List<String> others, byte[] key) {
    /** Only those with the same secret and {@code purpose}, such as one group in one restore, understand each other. */
    public static PeerGroup of(String self, List<String> others, byte[] secret, String purpose) {
        byte[] key = Hashing.hmacSha256(secret)
                .hashString("cutline shared download 1/" + purpose, StandardCharsets.UTF_8)
                .asBytes();
        return new PeerGroup(self, others, key);
    }
}
