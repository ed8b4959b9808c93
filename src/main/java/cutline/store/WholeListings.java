package cutline.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/** Has a page of a listing asked for again unless it says where it ends. To the SDK, an empty body is a page with no keys. */
final class WholeListings implements ExecutionInterceptor {
    /** The SDK's own reading of the body would end the call at a cut, with no further try. */
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        boolean listing = context.request() instanceof ListObjectsV2Request
                || context.request() instanceof ListObjectVersionsRequest;
        return listing ? context.responseBody().map(WholeListings::readAll) : context.responseBody();
    }

    @Override
    public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
        switch (context.response()) {
            case ListObjectsV2Response page -> requireEnd(page.isTruncated(), page.nextContinuationToken());
            case ListObjectVersionsResponse page -> requireEnd(page.isTruncated(), page.nextKeyMarker());
            default -> {}
        }
    }

    private static InputStream readAll(InputStream body) {
        try (body) {
            return new ByteArrayInputStream(body.readAllBytes());
        } catch (IOException e) {
            throw RetryableException.create("the listing was cut short", e);
        }
    }

    private static void requireEnd(@Nullable Boolean truncated, @Nullable String next) {
        if (truncated == null || (truncated && (next == null || next.isEmpty()))) {
            throw RetryableException.create("the listing was cut short");
        }
    }
}
