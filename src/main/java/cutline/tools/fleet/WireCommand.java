package cutline.tools.fleet;

import com.mongodb.MongoCommandException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.base.Parallel;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.lab.sandbox.Await;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.bson.Document;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "wire", description = "Joins the running servers of a plan into a cluster. It may be repeated.")
final class WireCommand implements Runnable {
    private static final int ALREADY_INITIALIZED = 23;

    @Mixin
    Output output;

    @Parameters(paramLabel = "PLAN", description = "From 'scripts/fleet plan'.")
    Path file;

    @Override
    public void run() {
        Plan plan = Plan.read(file);
        Map<String, List<String>> shards = plan.groups("shard");
        Map<String, List<String>> groups = new LinkedHashMap<>(plan.groups("config"));
        groups.putAll(shards);
        Parallel.forEach(groups.size(), groups.entrySet(), group -> initiate(group.getKey(), group.getValue()));
        try (MongoClient router = connect(plan.firstRouter())) {
            shards.forEach((name, members) -> {
                Document add = new Document("addShard", name + "/" + String.join(",", members));
                Await.until(name + " to join", () -> admin(router, add).containsKey("shardAdded"));
            });
        }
        String uri = "mongodb://" + plan.firstRouter();
        output.result(Json.object("cluster", uri), uri);
    }

    private static void initiate(String name, List<String> members) {
        List<Document> hosts = IntStream.range(0, members.size())
                .mapToObj(i -> new Document("_id", i).append("host", members.get(i)))
                .toList();
        try (MongoClient first = connect(members.getFirst())) {
            Await.until(
                    name + " to be initiated",
                    () -> initiate(first, new Document("_id", name).append("members", hosts)));
            // Calling the election saves waiting for its timeout.
            Await.until(name + " to have a primary", () -> {
                if (admin(first, new Document("hello", 1)).containsKey("primary")) {
                    return true;
                }
                admin(first, new Document("replSetStepUp", 1));
                return false;
            });
        }
    }

    private static boolean initiate(MongoClient member, Document configuration) {
        try {
            admin(member, new Document("replSetInitiate", configuration));
        } catch (MongoCommandException e) {
            if (e.getErrorCode() != ALREADY_INITIALIZED) {
                throw e;
            }
        }
        return true;
    }

    private static Document admin(MongoClient server, Document command) {
        return server.getDatabase("admin").runCommand(command);
    }

    private static MongoClient connect(String address) {
        return MongoClients.create("mongodb://" + address + "/?directConnection=true");
    }
}
