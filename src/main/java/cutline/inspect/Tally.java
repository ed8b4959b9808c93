package cutline.inspect;

import com.google.common.hash.Hashing;

/** Counts and hashes documents byte for byte, in any order. */
final class Tally {
    private long documents;
    private long hash;

    void add(byte[] document) {
        documents++;
        hash += Hashing.farmHashFingerprint64().hashBytes(document).asLong();
    }

    long documents() {
        return documents;
    }

    boolean matches(Tally other) {
        return documents == other.documents && hash == other.hash;
    }
}
