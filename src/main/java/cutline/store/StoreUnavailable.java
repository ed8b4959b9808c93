package cutline.store;

import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The store did not answer, or answered with an error. A write may or may not have happened. */
public final class StoreUnavailable extends RuntimeException {
    public StoreUnavailable(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    public boolean saysNoSuchBucket() {
        return getCause() instanceof S3Exception answer
                && "NoSuchBucket".equals(answer.awsErrorDetails().errorCode());
    }
}
