package cutline.lab;

import com.mongodb.client.MongoClient;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cutline lab capture}. */
@Command(name = "capture", description = "Saves the digests of a snapshot read, for 'lab compare'.")
final class CaptureCommand implements Runnable {
    @Mixin
    Output output;

    @Mixin
    ClientOption cluster;

    @Parameters(paramLabel = "FILE")
    Path file;

    @Option(names = "--time", paramLabel = "T", description = "Within MongoDB's snapshot history. Default: now.")
    @Nullable
    ClusterTime time;

    @Override
    public void run() {
        try (MongoClient client = cluster.connectToOneRouter()) {
            Judge judge = new Judge(client);
            Snapshot snapshot = time == null ? judge.now() : judge.at(time.bson());
            snapshot.save(file);
            output.result(
                    Json.object("time", snapshot.time(), "documents", snapshot.documents(), "bytes", snapshot.bytes()),
                    "Captured " + snapshot + ".");
        } catch (IOException e) {
            throw new Failure("cannot write " + file + ": " + e, e);
        }
    }
}
