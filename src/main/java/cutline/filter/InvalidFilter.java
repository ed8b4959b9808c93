package cutline.filter;

import cutline.base.Failure;

/** A filter that a server would not take. */
public final class InvalidFilter extends Failure {
    public InvalidFilter(String serverMessage) {
        super("MongoDB does not accept the filter: " + serverMessage);
    }
}
