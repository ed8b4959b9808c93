package cutline.store.server;

import org.eclipse.jetty.http.HttpStatus;

/** An answer other than success, with the status and code that S3 gives. */
final class S3Error extends RuntimeException {
    private final int status;
    private final String code;

    S3Error(int status, String code, String message) {
        super(message, null, false, false);
        this.status = status;
        this.code = code;
    }

    static S3Error invalid(String code, String message) {
        return new S3Error(HttpStatus.BAD_REQUEST_400, code, message);
    }

    static S3Error forbidden(String code, String message) {
        return new S3Error(HttpStatus.FORBIDDEN_403, code, message);
    }

    static S3Error notImplemented(String what) {
        return new S3Error(HttpStatus.NOT_IMPLEMENTED_501, "NotImplemented", "this server does not support " + what);
    }

    int status() {
        return status;
    }

    byte[] xml() {
        return new Xml("Error")
                .add("Code", code)
                .add("Message", String.valueOf(getMessage()))
                .toBytes();
    }
}
