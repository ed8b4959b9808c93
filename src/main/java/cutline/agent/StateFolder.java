package cutline.agent;

import cutline.base.Records;
import cutline.store.StoreAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.bson.BsonDocument;

/** Keeps the store's address, so that an agent that starts while the config group is down can still fail a backup. */
record StateFolder(Path folder, String group) {
    Optional<StoreAddress> store() {
        try {
            return Files.exists(file())
                    ? Optional.of(
                            Records.fromDocument(BsonDocument.parse(Files.readString(file())), StoreAddress.class))
                    : Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void remember(StoreAddress store) {
        try {
            Path draft = Files.createTempFile(Files.createDirectories(folder), group, ".tmp");
            Files.writeString(draft, Records.toDocument(store).toJson());
            Files.move(draft, file(), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path file() {
        return folder.resolve("store-" + group + ".json");
    }
}
