package cutline.tools.fleet;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.lab.generated.ClusterShape;
import cutline.lab.generated.GeneratedCluster;
import cutline.store.ObjectStore;
import cutline.tools.bench.RestoredMember;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "check",
        description = "Compares restored members with what 'generate' wrote for the shards of their names:"
                + " every document, and the number of entries in every index. Exits 1 if one differs.")
final class CheckCommand implements Runnable {
    private static final int MEMBERS_AT_ONCE = 3;

    @Mixin
    Output output;

    @Mixin
    GeneratedStoreOption where;

    @Parameters(paramLabel = "PLAN", description = "From 'scripts/fleet plan'.")
    Path file;

    @Option(names = "--host", paramLabel = "HOST", description = "Only the members on that host of the plan.")
    @Nullable
    String host;

    @Override
    public void run() {
        List<Plan.Entry> members = Plan.read(file).entries().stream()
                .filter(entry -> entry.role().equals("shard"))
                .filter(entry -> host == null || entry.address().startsWith(host + ":"))
                .toList();
        if (members.isEmpty()) {
            throw new WrongUsage("the plan has no shard's member" + (host == null ? "" : " on " + host));
        }
        try (ObjectStore store = where.open()) {
            GeneratedCluster cluster = new GeneratedCluster(store);
            List<String> lines =
                    Parallel.map(MEMBERS_AT_ONCE, members, member -> check(member, partOf(cluster, member)));
            output.result(
                    Json.object("equal", members.stream().map(Plan.Entry::name).toList()), String.join("\n", lines));
        }
    }

    private static GeneratedCluster.Part partOf(GeneratedCluster cluster, Plan.Entry member) {
        int shards = cluster.part(0).map(first -> first.shape().shards()).orElse(0);
        return IntStream.range(0, shards)
                .filter(shard -> ClusterShape.nameOf(shard).equals(member.group()))
                .boxed()
                .findFirst()
                .flatMap(cluster::part)
                .orElseThrow(() -> new Failure("the store has no generated part for " + member.group()));
    }

    private static String check(Plan.Entry member, GeneratedCluster.Part part) {
        try (MongoClient client = MongoClients.create(
                "mongodb://" + member.address() + "/?directConnection=true&readPreference=nearest")) {
            new RestoredMember(member.name(), client)
                    .require(part.expected(), part.shape().collection().indexes(), List.of());
        }
        return "%s is equal: %s, and as many entries in each index."
                .formatted(
                        member.name(), Units.count(part.expected().documents().documents(), "document"));
    }
}
