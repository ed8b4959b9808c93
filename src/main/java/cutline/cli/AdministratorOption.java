package cutline.cli;

import com.mongodb.ConnectionString;
import com.mongodb.MongoCredential;
import cutline.cli.input.ClusterKeys;
import cutline.cli.input.SavedFiles;
import cutline.mongo.Connector;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Mixed into a command that administers each shard, which has users of its own. */
final class AdministratorOption {
    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "The cluster's key file, to log in to shards that have no administrator of their own.")
    @Nullable
    Path keyFile;

    /** With the key file it logs in as members do to each other, and otherwise as {@code uri} says. */
    Connector connectToGroups(ConnectionString uri) {
        return connect(uri, keyFile);
    }

    static Connector connect(ConnectionString uri, @Nullable Path keyFile) {
        if (keyFile == null) {
            return new Connector(uri);
        }
        String key = ClusterKeys.first(SavedFiles.text("--key-file", keyFile));
        return new Connector(uri, MongoCredential.createScramSha256Credential("__system", "local", key.toCharArray()));
    }
}
