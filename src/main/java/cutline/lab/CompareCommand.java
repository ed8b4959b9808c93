package cutline.lab;

import com.mongodb.client.MongoClient;
import cutline.base.Failure;
import cutline.cli.ExitStatus;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code cutline lab compare}. */
@Command(
        name = "compare",
        description = "Names the differences between a capture and the cluster now. Exits 1 if there are any.")
final class CompareCommand implements Callable<Integer> {
    @Mixin
    Output output;

    @Mixin
    ClientOption cluster;

    @Parameters(paramLabel = "FILE")
    Path file;

    @Override
    public Integer call() {
        Snapshot expected = load();
        try (MongoClient client = cluster.connectToOneRouter()) {
            List<String> differences = new Judge(client).compare(expected);
            output.result(
                    Json.object("equal", differences.isEmpty(), "differences", differences),
                    differences.isEmpty() ? "Equal, byte for byte: " + expected + "." : String.join("\n", differences));
            return differences.isEmpty() ? ExitStatus.DONE : ExitStatus.FAILED;
        }
    }

    private Snapshot load() {
        try {
            return Snapshot.load(file);
        } catch (IOException | RuntimeException e) {
            throw new Failure("cannot read " + file + " as a file from 'cutline lab capture': " + e, e);
        }
    }
}
