package cutline.kit;

import com.google.common.base.VerifyException;
import java.util.function.Supplier;

/** Runs the set-up of an {@link ExpectedFailure}, so that an assertion which fails in it does not pass for the known issue. */
public final class Given {
    private Given() {}

    public static void that(Runnable setUp) {
        value(() -> {
            setUp.run();
            return true;
        });
    }

    public static <T> T value(Supplier<T> setUp) {
        try {
            return setUp.get();
        } catch (AssertionError e) {
            throw new VerifyException("The test's set-up failed", e);
        }
    }
}
