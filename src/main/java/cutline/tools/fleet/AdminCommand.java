package cutline.tools.fleet;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.cli.ClusterOption;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import org.bson.BsonDocument;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "admin",
        description = "Sends one command, such as '{fsync: 1, lock: true}', to the server in --cluster.")
final class AdminCommand implements Runnable {
    @Mixin
    Output output;

    @Mixin
    ClusterOption server;

    @Option(names = "--db", paramLabel = "NAME", description = "Default: admin.")
    String database = "admin";

    @Parameters(paramLabel = "JSON")
    String command;

    @Override
    public void run() {
        try (MongoClient client = MongoClients.create(server.uri())) {
            BsonDocument reply =
                    client.getDatabase(database).runCommand(BsonDocument.parse(command), BsonDocument.class);
            output.result(reply, Json.plain(reply));
        }
    }
}
