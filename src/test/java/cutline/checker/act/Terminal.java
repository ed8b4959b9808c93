package cutline.checker.act;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.ObjectArrays;
import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.Operation;
import cutline.checker.record.Stall;
import cutline.checker.record.Times;
import cutline.lab.sandbox.Cli;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonInvalidOperationException;
import org.bson.BsonTimestamp;
import org.bson.json.JsonParseException;
import org.jspecify.annotations.Nullable;

/** Types commands and records their answers. Like a person, it asks again when it gets none. */
public final class Terminal {
    /** No speed is promised under faults, so this only tells slow from never. */
    public static final Duration PATIENCE = Duration.ofMinutes(6);

    private static final Duration BETWEEN_ATTEMPTS = Duration.ofMillis(500);

    private final Cli cli;
    private final History history;
    private final List<String> store;

    /** Ends a run in which something never happened. The history has the {@link Stall}. */
    public static final class OutOfPatience extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** {@code store} is the URL, then any {@code --endpoint} option. */
    public Terminal(Cli cli, History history, List<String> store) {
        this.cli = cli.limitedTo(PATIENCE);
        this.history = history;
        this.store = store;
    }

    /** The same store, and another cluster. */
    public Terminal at(Cli other, History record) {
        return new Terminal(other, record, store);
    }

    /** The same cluster, and a store whose URL ends in {@code suffix}. */
    Terminal withStoreBeside(String suffix) {
        List<String> other = new ArrayList<>(store);
        other.set(0, store.getFirst() + suffix);
        return new Terminal(cli, history, other);
    }

    public String[] withStore(String option, String... arguments) {
        return ObjectArrays.concat(ObjectArrays.concat(arguments, option), store.toArray(String[]::new), String.class);
    }

    public Command run(String... arguments) {
        Instant started = Instant.now();
        List<String> typed = List.of(arguments);
        try {
            Cli.Result result = cli.run(ObjectArrays.concat(arguments, "--json"));
            return history.add(
                    new Command(typed, started, Instant.now(), result.status(), parse(result.out()), result.err()));
        } catch (CompletionException e) {
            return history.add(new Command(typed, started, Instant.now(), Command.KILLED, null, e.toString()));
        }
    }

    /** For a command that answers before it ends. The caller records what it sees. */
    Cli.Running start(String... arguments) {
        return cli.start(ObjectArrays.concat(arguments, "--json"));
    }

    public Command insist(String... arguments) {
        return until("an answer to " + List.of(arguments), () -> run(arguments), Command::succeeded);
    }

    <T> T until(String what, Supplier<T> attempt, Predicate<T> enough) {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (true) {
            T result = attempt.get();
            if (enough.test(result)) {
                return result;
            }
            if (Instant.now().isAfter(deadline)) {
                history.add(new Stall("Waited " + PATIENCE + " for " + what + ". Last: " + result));
                throw new OutOfPatience();
            }
            sleepUninterruptibly(BETWEEN_ATTEMPTS);
        }
    }

    Command awaitIdle() {
        return until(
                "the lock to be free",
                () -> run("status"),
                status -> status.succeeded() && status.part("operation").isEmpty());
    }

    /** Until the window has reached it. Whether it is in a hole is for the rules to say. */
    void awaitRestorable(BsonTimestamp time) {
        until(
                Times.spell(time) + " to be restorable",
                () -> run("list"),
                list -> list.rows("restorable").stream()
                        .anyMatch(span -> !Times.isBefore(Times.parse(Command.text(span, "to")), time)));
    }

    /** Asks again until one is done. The rules judge those that failed. */
    Operation insistOnOperation(String... arguments) {
        return until(List.of(arguments) + " to be done", () -> follow(run(arguments), false), Operation::isDone);
    }

    /** Follows a request to its end. One that got no answer may have begun all the same, so it looks in status. */
    public Operation follow(Command request, boolean cancelSent) {
        Optional<String> id = Optional.of(request.text("id")).filter(text -> !text.isEmpty());
        if (id.isEmpty() && request.status() != Command.REFUSED) {
            id = insist("status").part("operation").map(running -> Command.text(running, "id"));
        }
        Command outcome = hasEnded(request) ? request : id.map(this::awaitEnd).orElse(request);
        return history.add(new Operation(request, outcome, cancelSent));
    }

    Command awaitEnd(String id) {
        return until(id + " to end", () -> run("wait", id), Terminal::hasEnded);
    }

    private static boolean hasEnded(Command answer) {
        return !answer.text("id").isEmpty() && !answer.says("running");
    }

    private static @Nullable BsonDocument parse(String out) {
        try {
            return BsonDocument.parse(out);
        } catch (JsonParseException | BsonInvalidOperationException e) {
            return null;
        }
    }
}
