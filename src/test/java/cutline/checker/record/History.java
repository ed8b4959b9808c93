package cutline.checker.record;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Every event of one run, in the order of recording. Each is also a line of a file, for whoever reads a violation. */
public final class History implements AutoCloseable {
    private final Queue<Object> events = new ConcurrentLinkedQueue<>();
    private final PrintStream file;

    public History(Path file) throws IOException {
        this.file = new PrintStream(file.toFile(), StandardCharsets.UTF_8);
    }

    public <T extends Record> T add(T event) {
        events.add(event);
        note(event.toString());
        return event;
    }

    /** For the reader only: no rule sees it. */
    public void note(String text) {
        file.println(Instant.now() + " " + text.replace('\n', ' '));
    }

    public <T extends Record> List<T> all(Class<T> kind) {
        return ImmutableList.copyOf(Iterables.filter(events, kind));
    }

    public <T extends Record> List<T> atStandby(Class<T> kind) {
        return ImmutableList.copyOf(
                Iterables.filter(Iterables.transform(all(AtStandby.class), AtStandby::event), kind));
    }

    /** The runs of one command that exited with 0. */
    public List<Command> answers(String verb) {
        return all(Command.class).stream()
                .filter(command -> command.verb().equals(verb) && command.succeeded())
                .toList();
    }

    @Override
    public void close() {
        file.close();
    }
}
