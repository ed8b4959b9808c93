package cutline.filter;

import cutline.base.Failure;

/** A filter, or a filter on one document, that only a server can judge. That includes filters that a server would refuse. */
public final class UnknownFilter extends Failure {
    private final String what;

    UnknownFilter(String what) {
        super("only a MongoDB server can judge " + what);
        this.what = what;
    }

    /** Such as {@code $expr} or {@code a regular expression}. */
    public String what() {
        return what;
    }
}
