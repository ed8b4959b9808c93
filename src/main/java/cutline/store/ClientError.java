package cutline.store;

import com.google.common.base.Throwables;
import java.io.FileNotFoundException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.net.http.HttpTimeoutException;
import java.nio.file.FileSystemException;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.net.ssl.SSLException;
import software.amazon.awssdk.services.sts.model.ExpiredTokenException;

/** Stands in for an error of a cloud's client, whose words may quote a URL, a header or a credential. */
final class ClientError extends RuntimeException {
    /** These come from below HTTP, where no request is known. The last only says when a token expired. */
    private static final List<Class<?>> QUOTABLE = List.of(
            SocketException.class,
            UnknownHostException.class,
            InterruptedIOException.class,
            HttpTimeoutException.class,
            SSLException.class,
            GeneralSecurityException.class,
            FileSystemException.class,
            FileNotFoundException.class,
            ExpiredTokenException.class);

    ClientError(Throwable thrown) {
        super(reason(thrown));
        setStackTrace(Throwables.getRootCause(thrown).getStackTrace());
    }

    static String reason(Throwable thrown) {
        Throwable cause = Throwables.getRootCause(thrown);
        String message = cause.getMessage();
        return message != null && QUOTABLE.stream().anyMatch(type -> type.isInstance(cause))
                ? message
                : cause.getClass().getSimpleName();
    }
}
