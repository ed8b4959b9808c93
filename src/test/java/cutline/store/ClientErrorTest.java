package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import java.net.ConnectException;
import java.net.URISyntaxException;
import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.services.s3.model.S3Exception;

class ClientErrorTest {
    private static final StoreAddress ADDRESS = StoreAddress.parse("s3://backups", "127.0.0.1:9000");

    @Test
    void noUrlHeaderOrEchoReachesAMessageOrAStackTrace() {
        RuntimeException echo = S3Exception.builder()
                .statusCode(403)
                .awsErrorDetails(AwsErrorDetails.builder()
                        .errorCode("InvalidToken")
                        .errorMessage("bad token hunter2")
                        .build())
                .build();

        assertThat(List.of(
                        HttpCalls.unanswered(
                                ADDRESS,
                                "list",
                                new IllegalStateException(new URISyntaxException("/a?sig=hunter2", "bad"))),
                        S3Errors.explain(
                                ADDRESS, "list", new IllegalArgumentException("invalid header value: hunter2")),
                        S3Errors.explain(ADDRESS, "list", echo)))
                .map(Throwables::getStackTraceAsString)
                .allSatisfy(text -> assertThat(text).contains("cannot list").doesNotContain("hunter2"));
    }

    @Test
    void aFailedCallIsKnownByItsTypeAlsoAfterItsLastTry() {
        StoreUnavailable failed =
                (StoreUnavailable) HttpCalls.unanswered(ADDRESS, "list", new IllegalStateException("reset"));

        assertThat(StoreUnavailable.isFailedCall(failed.lasting())).isTrue();
        assertThat(StoreUnavailable.isFailedCall(new IllegalStateException(failed)))
                .isTrue();
        assertThat(StoreUnavailable.isFailedCall(new StoreUnavailable(String.valueOf(failed.getMessage()), null)))
                .isFalse();
    }

    @Test
    void theNetworksOwnWordsStay() {
        assertThat(ClientError.reason(new IllegalStateException(new ConnectException("Connection refused"))))
                .isEqualTo("Connection refused");
    }
}
