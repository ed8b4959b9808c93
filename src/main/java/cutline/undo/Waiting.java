package cutline.undo;

import java.util.function.Supplier;

/** Runs a call that may rightly take long. An agent keeps its lease meanwhile, and a command has nothing to do. */
interface Waiting {
    Waiting PLAINLY = Supplier::get;

    <T> T until(Supplier<T> call);

    /** A sign of life, for work that goes in short steps. It may throw to stop that work. */
    default void pulse() {}
}
