package cutline.store;

import com.google.common.base.Ascii;
import cutline.base.Refused;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;

/** The server-side encryption that each upload asks for, as some buckets' policies demand. Both are null for none. */
record ServerEncryption(
        @Nullable ServerSideEncryption kind, @Nullable String kmsKey) {
    static final String VARIABLE = "CUTLINE_SSE";
    static final String KEY_VARIABLE = "CUTLINE_SSE_KMS_KEY_ID";
    static final ServerEncryption NONE = new ServerEncryption(null, null);

    static ServerEncryption of(StoreProfile profile) {
        Optional<String> key = profile.own(KEY_VARIABLE);
        ServerSideEncryption kind = profile.own(VARIABLE)
                .map(ServerEncryption::parse)
                .orElse(key.isPresent() ? ServerSideEncryption.AWS_KMS : null);
        if (kind == ServerSideEncryption.AES256 && key.isPresent()) {
            throw new Refused(KEY_VARIABLE + " goes with " + VARIABLE + "=aws:kms, not with AES256.");
        }
        return new ServerEncryption(kind, key.orElse(null));
    }

    /** Without a bucket key, every read and write would be a paid request to KMS. */
    void applyTo(PutObjectRequest.Builder request) {
        request.serverSideEncryption(kind)
                .ssekmsKeyId(kmsKey)
                .bucketKeyEnabled(kind == ServerSideEncryption.AWS_KMS ? true : null);
    }

    private static ServerSideEncryption parse(String typed) {
        return ServerSideEncryption.knownValues().stream()
                .filter(kind -> Ascii.equalsIgnoreCase(kind.toString(), typed))
                .findAny()
                .orElseThrow(() ->
                        new Refused(VARIABLE + " is '" + typed + "', and must be AES256, aws:kms or aws:kms:dsse."));
    }
}
