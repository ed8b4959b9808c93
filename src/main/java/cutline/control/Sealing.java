package cutline.control;

import com.google.common.base.Suppliers;
import com.google.crypto.tink.HybridDecrypt;
import com.google.crypto.tink.HybridEncrypt;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.TinkProtoKeysetFormat;
import com.google.crypto.tink.hybrid.HpkeParameters;
import com.google.crypto.tink.hybrid.HybridConfig;
import cutline.base.DocumentValues;
import cutline.base.Failure;
import cutline.bson.RawDocument;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.function.Supplier;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/**
 * Hides ids and other values that have to pass through the control rows, which the operator's role reads. Anyone can seal.
 * Opening takes the private key, which only those can get who could read the documents anyway.
 */
public final class Sealing {
    /** No server knows this operator, so a release that takes a sealed filter for a plain one refuses it. */
    private static final String SEALED = "$sealed";

    private static final String SEALED_TEXT = "sealed:";
    private static final byte[] NO_CONTEXT = {};

    private static volatile boolean registered;

    private final Supplier<HybridEncrypt> sealer;
    private final Supplier<HybridDecrypt> opener;

    /** A Tink keyset. */
    public record Keyset(BsonBinary bytes) {
        public static Keyset newPrivate() {
            return tink(() -> of(KeysetHandle.generateNew(HpkeParameters.builder()
                    .setKemId(HpkeParameters.KemId.DHKEM_X25519_HKDF_SHA256)
                    .setKdfId(HpkeParameters.KdfId.HKDF_SHA256)
                    .setAeadId(HpkeParameters.AeadId.AES_256_GCM)
                    .build())));
        }

        public Keyset publicPart() {
            return tink(() -> of(handle().getPublicKeysetHandle()));
        }

        private static Keyset of(KeysetHandle handle) throws GeneralSecurityException {
            return new Keyset(
                    new BsonBinary(TinkProtoKeysetFormat.serializeKeyset(handle, InsecureSecretKeyAccess.get())));
        }

        private KeysetHandle handle() throws GeneralSecurityException {
            return TinkProtoKeysetFormat.parseKeyset(bytes.getData(), InsecureSecretKeyAccess.get());
        }

        private <P> P primitive(Class<P> type) {
            return tink(() -> handle().getPrimitive(RegistryConfiguration.get(), type));
        }
    }

    /** Each key is fetched when it is first needed. */
    public Sealing(Supplier<Keyset> publicKey, Supplier<Keyset> privateKey) {
        this.sealer = Suppliers.memoize(() -> publicKey.get().primitive(HybridEncrypt.class));
        this.opener = Suppliers.memoize(() -> privateKey.get().primitive(HybridDecrypt.class));
    }

    public BsonDocument seal(BsonDocument plain) {
        return new BsonDocument(
                SEALED, new BsonBinary(encrypt(RawDocument.of(plain).copy())));
    }

    public static boolean isSealed(BsonDocument document) {
        return document.isBinary(SEALED);
    }

    /** One that is not sealed is returned as it is. */
    public BsonDocument open(BsonDocument document) {
        return isSealed(document)
                ? RawDocument.of(decrypt(document.getBinary(SEALED).getData())).decode()
                : document;
    }

    /** For a refusal that names documents by {@link DocumentValues#idOption}. */
    public String sealIdsIn(String message) {
        return DocumentValues.changeIds(
                message,
                id -> SEALED_TEXT + Base64.getEncoder().encodeToString(encrypt(id.getBytes(StandardCharsets.UTF_8))));
    }

    public String openIdsIn(String message) {
        return DocumentValues.changeIds(
                message,
                id -> id.startsWith(SEALED_TEXT)
                        ? new String(
                                decrypt(Base64.getDecoder().decode(id.substring(SEALED_TEXT.length()))),
                                StandardCharsets.UTF_8)
                        : id);
    }

    private byte[] encrypt(byte[] plain) {
        return tink(() -> sealer.get().encrypt(plain, NO_CONTEXT));
    }

    private byte[] decrypt(byte[] sealed) {
        return tink(() -> opener.get().decrypt(sealed, NO_CONTEXT));
    }

    private interface TinkCall<T> {
        T run() throws GeneralSecurityException;
    }

    private static <T> T tink(TinkCall<T> call) {
        try {
            if (!registered) {
                HybridConfig.register();
                registered = true;
            }
            return call.run();
        } catch (GeneralSecurityException e) {
            throw new Failure("a sealed value in the control tables, or the key to it, is damaged", e);
        }
    }
}
