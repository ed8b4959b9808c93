package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

class ServerEncryptionTest {
    private static final String HEADER = "x-amz-server-side-encryption";

    @Test
    void anUploadAsksForWhatIsSet() throws IOException {
        assertThat(upload(Map.of()).getFirst(HEADER)).isNull();
        assertThat(upload(Map.of("cutline_sse", "aes256")).getFirst(HEADER)).isEqualTo("AES256");

        Headers kms = upload(Map.of("cutline_sse_kms_key_id", "alias/backups"));
        assertThat(kms.getFirst(HEADER)).isEqualTo("aws:kms");
        assertThat(kms.getFirst(HEADER + "-aws-kms-key-id")).isEqualTo("alias/backups");
        assertThat(kms.getFirst(HEADER + "-bucket-key-enabled")).isEqualTo("true");
    }

    @Test
    void whatNoServerWouldTakeIsRefused() {
        assertThatThrownBy(() -> upload(Map.of("cutline_sse", "yes"))).hasMessageContaining("must be AES256, aws:kms");
        assertThatThrownBy(() -> upload(Map.of("cutline_sse", "AES256", "cutline_sse_kms_key_id", "k")))
                .hasMessageContaining("goes with CUTLINE_SSE=aws:kms");
    }

    private static Headers upload(Map<String, String> properties) throws IOException {
        StoreProfile profile = new StoreProfile("second", properties);
        try (MockAws aws = MockAws.plain();
                S3Store store = new S3Store(
                        new StoreAddress(MockAws.BUCKET, "prod", aws.endpoint()),
                        () -> AwsBasicCredentials.create("test", "test"),
                        profile,
                        ServerEncryption.of(profile))) {
            store.putIfAbsent("key", new byte[] {1});
            return aws.bucketCalls().getFirst().headers();
        }
    }
}
