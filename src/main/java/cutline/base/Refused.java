package cutline.base;

/** A request that was turned down before anything changed: a conflict, or a time that cannot be restored. */
public final class Refused extends Failure {
    public Refused(String reason) {
        super(reason);
    }
}
