package cutline.checker.record;

import java.time.Instant;

/** A PUT or DELETE with the store's answer, and the process that sent it. */
public record StoreWrite(String method, String key, long pid, int bytes, int status, Instant answered) {
    private static final int OK = 200;

    public boolean created() {
        return method.equals("PUT") && status == OK;
    }
}
