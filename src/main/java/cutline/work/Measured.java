package cutline.work;

/**
 * What one process measured over some time.
 *
 * @param stoodStill the seconds of {@code spent} in which the whole process was stopped for a second or more
 */
public record Measured(Spent spent, double stoodStill, Moved moved) {
    public static final Measured NONE = new Measured(Spent.NOTHING, 0, Moved.NONE);

    public Measured plus(Measured more) {
        return new Measured(spent.plus(more.spent), stoodStill + more.stoodStill, moved.plus(more.moved));
    }
}
