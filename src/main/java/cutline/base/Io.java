package cutline.base;

import java.io.IOException;
import java.io.UncheckedIOException;

/** For a file operation whose failure the caller can do nothing about. It throws {@link UncheckedIOException}. */
public final class Io {
    private Io() {}

    public interface Call<T> {
        T call() throws IOException;
    }

    public interface Action {
        void run() throws IOException;
    }

    public static <T> T get(Call<T> call) {
        try {
            return call.call();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void run(Action action) {
        try {
            action.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
