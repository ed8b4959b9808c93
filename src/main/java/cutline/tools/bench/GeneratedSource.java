package cutline.tools.bench;

import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.lab.generated.Expected;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import cutline.store.server.DirectoryServer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** A {@link GeneratedStore} that this process serves as if from afar, and what a restore of it must give. */
public record GeneratedSource(DirectoryServer server, String shape, Expected expected) implements AutoCloseable {
    private static final String BUCKET = "generated";
    /** Written last, so that it also shows that the store is whole. */
    private static final String EXPECTED = "expected";

    private static final AwsCredentials CREDENTIALS =
            AwsBasicCredentials.create(LocalStore.ACCESS_KEY, LocalStore.SECRET_KEY);

    /** Generates the store first, unless {@code folder} has it from an earlier run. */
    static GeneratedSource open(Path folder, String shape, DistantStore distance, Consumer<String> notes) {
        Path bucket = Folders.create(folder.resolve(BUCKET));
        DirectoryServer server =
                DirectoryServer.start(folder, DirectoryServer.LOOPBACK, 0, CREDENTIALS, distance::around);
        try (ObjectStore store =
                Stores.openPlain(new StoreAddress(BUCKET, shape, server.endpoint()), () -> CREDENTIALS)) {
            if (store.get(EXPECTED).isEmpty()) {
                notes.accept("Generating the store " + shape + ".");
                Folders.delete(bucket.resolve(shape));
                store.putIfAbsent(EXPECTED, Records.toBytes(generate(shape, store)));
                System.gc(); // Gives the generator's gigabytes back to the machine.
            }
            return new GeneratedSource(server, shape, Records.fromBytes(store.require(EXPECTED), Expected.class));
        } catch (RuntimeException e) {
            server.close();
            throw e;
        }
    }

    String url() {
        return "s3://" + BUCKET + "/" + shape;
    }

    ClusterTime end() {
        return GeneratedStore.endOf(StoreShape.parse(shape));
    }

    @Override
    public void close() {
        server.close();
    }

    private static Expected generate(String shape, ObjectStore store) {
        GeneratedStore generated = new GeneratedStore(StoreShape.parse(shape));
        generated.writeRestorableTo(store);
        List<BsonDocument> cuts = Expected.cutNumbers(generated.count())
                .sorted(Comparator.comparing(generated::key))
                .map(number -> new BsonDocument("_id", generated.id(number)))
                .toList();
        return new Expected(generated.expected(), cuts);
    }
}
