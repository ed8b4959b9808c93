package cutline.store;

import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;

/**
 * Keeps a connection out of the pool once a write on it has been refused. MinIO closes it without saying so, and after
 * many refusals side by side, every try of a later call would draw a dead one.
 */
final class HangUpAfterRefusal implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        if (context.httpResponse().statusCode() == HttpURLConnection.HTTP_PRECON_FAILED
                && context.responseBody().orElse(null) instanceof Abortable connection) {
            connection.abort();
            return Optional.of(InputStream.nullInputStream());
        }
        return context.responseBody();
    }
}
