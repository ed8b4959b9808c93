package cutline.store.server;

import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** A directory server in this process, with one bucket. */
public final class LocalStore implements AutoCloseable {
    public static final AwsCredentials CREDENTIALS = AwsBasicCredentials.create("cutline-test", "cutline-test-secret");
    public static final String BUCKET = "backups";

    private final DirectoryServer server;

    public LocalStore(Path directory) throws IOException {
        Files.createDirectories(directory.resolve(BUCKET));
        server = DirectoryServer.start(directory, DirectoryServer.LOOPBACK, 0, CREDENTIALS);
    }

    public static ObjectStore connect(String endpoint, String prefix) {
        return Stores.openRaw(new StoreAddress(BUCKET, prefix, endpoint), () -> CREDENTIALS);
    }

    public String endpoint() {
        return server.endpoint();
    }

    @Override
    public void close() {
        server.close();
    }
}
