package cutline.lab;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.cli.input.MongoUris;
import cutline.cli.input.WrongUsage;
import cutline.mongo.SameServer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --cluster}, for commands that are ordinary clients of MongoDB. */
public final class ClientOption {
    @Option(
            names = "--cluster",
            paramLabel = "URI",
            defaultValue = "${env:CUTLINE_CLUSTER}",
            description = "A mongos or a replica set. Default: CUTLINE_CLUSTER.")
    @Nullable
    String uri;

    public MongoClient connect() {
        return MongoClients.create(parsed());
    }

    /** For the judge, which drives its cursors by hand. */
    MongoClient connectToOneRouter() {
        return MongoClients.create(MongoClientSettings.builder()
                .applyConnectionString(parsed())
                .applyToClusterSettings(cluster -> cluster.serverSelector(new SameServer()))
                .build());
    }

    public ConnectionString parsed() {
        if (uri == null || uri.isBlank()) {
            throw new WrongUsage("name the cluster with --cluster URI or CUTLINE_CLUSTER");
        }
        return MongoUris.parse("--cluster", uri);
    }
}
