package cutline.kit;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import java.util.Optional;
import org.bson.Document;

/** A {@code cutline open} that is serving, and a client with its login. Closing it sends SIGTERM. */
public record Opened(Cli.Running command, Document answer, MongoClient client) implements AutoCloseable {
    public static Opened start(Cli cli, String... arguments) {
        Cli.Running command = cli.start(ObjectArrays.concat(arguments, "--json"));
        return unlessEnded(command)
                .orElseThrow(() -> new AssertionError(command.await().toString()));
    }

    /** {@code command} has {@code --json}. */
    public static Optional<Opened> unlessEnded(Cli.Running command) {
        Await.until(
                "'open' to answer",
                () -> !command.process().isAlive() || command.outSoFar().endsWith("\n"));
        return Optional.of(command.outSoFar())
                .filter(out -> !out.isEmpty())
                .map(Document::parse)
                .filter(answer -> answer.containsKey("uri"))
                .map(answer -> new Opened(command, answer, MongoClients.create(answer.getString("uri"))));
    }

    @Override
    public void close() {
        client.close();
        command.process().destroy();
        command.await();
    }
}
