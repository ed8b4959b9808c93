package cutline.base;

import org.jspecify.annotations.Nullable;

/**
 * Something that trying again will not mend. The message is for the operator: it names the cause and the next step.
 * Every other exception is taken to be passing.
 */
public class Failure extends RuntimeException {
    public Failure(String message) {
        super(message);
    }

    public Failure(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
