package cutline.cli;

import cutline.base.Failure;

/** The document that was asked for did not exist. The exit status is 4. */
public final class NoSuchDocument extends Failure {
    public NoSuchDocument(String message) {
        super(message);
    }
}
