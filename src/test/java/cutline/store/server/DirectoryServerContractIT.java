package cutline.store.server;

import cutline.store.ObjectStore;
import cutline.store.StoreContract;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class DirectoryServerContractIT extends StoreContract {
    private static LocalStore server;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        server = new LocalStore(directory);
    }

    @AfterAll
    static void stop() {
        server.close();
    }

    @Override
    protected ObjectStore openEmpty() {
        return LocalStore.connect(server.endpoint(), "test/" + UUID.randomUUID());
    }
}
