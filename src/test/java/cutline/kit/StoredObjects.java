package cutline.kit;

import cutline.archive.Archive;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.bson.Document;
import org.bson.types.ObjectId;

/** Damages the files of a sandbox's store. */
public final class StoredObjects {
    private static final long LARGE_OBJECT_BYTES = 100_000;

    private StoredObjects() {}

    public static List<Path> large(Sandbox sandbox) throws IOException {
        try (Stream<Path> files = Files.walk(sandbox.store().bucketFolder())) {
            return files.filter(file -> file.toString().contains("/slots/"))
                    .filter(file -> file.toFile().length() > LARGE_OBJECT_BYTES)
                    .toList();
        }
    }

    /** Where the store keeps the log, images and layers of a shard. */
    public static Path folderOf(Sandbox sandbox, int shard) {
        Path store = sandbox.store().bucketFolder().resolve(LocalStore.PREFIX);
        ObjectId id = sandbox.cluster()
                .shard(shard)
                .primary()
                .admin(new Document("replSetGetConfig", 1))
                .getEmbedded(List.of("config", "settings", "replicaSetId"), ObjectId.class);
        return store.resolve(Archive.groupFolder(id.toHexString()));
    }

    /** Doing it again mends them. */
    public static void flipABitInEach(List<Path> objects) throws IOException {
        for (Path object : objects) {
            if (Files.exists(object)) {
                try (RandomAccessFile file = new RandomAccessFile(object.toFile(), "rw")) {
                    file.seek(file.length() / 2);
                    int flipped = file.read() ^ 1;
                    file.seek(file.length() / 2);
                    file.write(flipped);
                }
            }
        }
    }
}
