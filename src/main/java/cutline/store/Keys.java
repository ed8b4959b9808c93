package cutline.store;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.KeysetManager;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.StreamingAead;
import com.google.crypto.tink.TinkJsonProtoKeysetFormat;
import com.google.crypto.tink.streamingaead.AesGcmHkdfStreamingParameters;
import com.google.crypto.tink.streamingaead.StreamingAeadConfig;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A Tink keyset. The primary key encrypts, and every key decrypts what it wrote. */
final class Keys {
    static final int KEY_BYTES = 32;
    /** The least that a ranged read fetches and authenticates. */
    static final int SEGMENT_BYTES = 16 * 1024;

    private final KeysetHandle keyset;
    private final Map<Integer, StreamingAead> ciphers = new HashMap<>();

    private Keys(KeysetHandle keyset) throws GeneralSecurityException {
        this.keyset = keyset;
        for (int i = 0; i < keyset.size(); i++) {
            KeysetHandle.Entry entry = keyset.getAt(i);
            if (!entry.getKey().getParameters().equals(parameters())) {
                throw new GeneralSecurityException("it has a key of another kind");
            }
            KeysetHandle alone = KeysetHandle.newBuilder()
                    .addEntry(KeysetHandle.importKey(entry.getKey())
                            .withRandomId()
                            .makePrimary())
                    .build();
            ciphers.put(entry.getId(), alone.getPrimitive(RegistryConfiguration.get(), StreamingAead.class));
        }
    }

    static Keys generate() throws GeneralSecurityException {
        StreamingAeadConfig.register();
        return new Keys(KeysetHandle.generateNew(parameters()));
    }

    static Keys parse(String json) throws GeneralSecurityException {
        StreamingAeadConfig.register();
        return new Keys(TinkJsonProtoKeysetFormat.parseKeyset(json, InsecureSecretKeyAccess.get()));
    }

    String toJson() throws GeneralSecurityException {
        return TinkJsonProtoKeysetFormat.serializeKeyset(keyset, InsecureSecretKeyAccess.get());
    }

    int primaryId() {
        return keyset.getPrimary().getId();
    }

    Set<Integer> ids() {
        return Set.copyOf(ciphers.keySet());
    }

    Optional<StreamingAead> cipher(int id) {
        return Optional.ofNullable(ciphers.get(id));
    }

    /** Adds a key that only decrypts for now, unless there is one already. */
    Keys withSpare() throws GeneralSecurityException {
        if (newestId() != primaryId()) {
            return this;
        }
        return new Keys(KeysetHandle.newBuilder(keyset)
                .addEntry(KeysetHandle.generateEntryFromParameters(parameters()).withRandomId())
                .build());
    }

    Keys withNewestAsPrimary() throws GeneralSecurityException {
        return new Keys(
                KeysetManager.withKeysetHandle(keyset).setPrimary(newestId()).getKeysetHandle());
    }

    int newestId() {
        return keyset.getAt(keyset.size() - 1).getId();
    }

    private static AesGcmHkdfStreamingParameters parameters() throws GeneralSecurityException {
        return AesGcmHkdfStreamingParameters.builder()
                .setKeySizeBytes(KEY_BYTES)
                .setDerivedAesGcmKeySizeBytes(KEY_BYTES)
                .setHkdfHashType(AesGcmHkdfStreamingParameters.HashType.SHA256)
                .setCiphertextSegmentSizeBytes(SEGMENT_BYTES)
                .build();
    }
}
