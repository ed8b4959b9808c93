package cutline.lab;

import com.mongodb.client.MongoClient;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code cutline lab seed}. */
@Command(name = "seed", description = "Fills a cluster with the shipments of Tollmere Logistics, the example user.")
final class SeedCommand implements Runnable {
    @Mixin
    Output output;

    @Mixin
    ClientOption cluster;

    @Mixin
    DataOptions dataOptions;

    @Override
    public void run() {
        Tollmere data = dataOptions.data();
        try (MongoClient client = cluster.connect()) {
            Seeder.seed(client, data);
        }
        output.result(Json.object("shipments", data.shipments()), "Seeded %,d shipments.".formatted(data.shipments()));
    }
}
