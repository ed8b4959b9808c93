package cutline.lab.generated;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import cutline.base.Budget;
import cutline.base.Records;
import cutline.filebuild.BuildMessages;
import cutline.filebuild.BuildMeter;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuildSettings;
import cutline.filebuild.CollectionRequest;
import cutline.filebuild.FileBuild;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import cutline.store.server.DirectoryServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** Builds files from a small generated store, so that the JVM can record which classes and methods a build needs. */
public final class BuildRehearsal {
    private static final String BUCKET = "rehearsal";
    private static final StoreShape SHAPE = StoreShape.parse("60000-8");
    private static final int INDEXES = 4;
    private static final int PIECE_BYTES = 8 << 20;

    private BuildRehearsal() {}

    public static void main(String[] args) throws IOException {
        Path folder = Files.createTempDirectory("cutline-rehearsal");
        Files.createDirectory(folder.resolve(BUCKET));
        AwsCredentials credentials =
                AwsBasicCredentials.create(BUCKET, UUID.randomUUID().toString());
        try (DirectoryServer server = DirectoryServer.start(folder, DirectoryServer.LOOPBACK, 0, credentials)) {
            StoreAddress address = new StoreAddress(BUCKET, "", server.endpoint());
            try (ObjectStore store = Stores.openRaw(address, () -> credentials)) {
                build(address, store, folder.resolve("files"));
            }
        } finally {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static void build(StoreAddress address, ObjectStore store, Path folder) {
        GeneratedStore generated = new GeneratedStore(SHAPE);
        generated.writeTo(store);
        List<CollectionRequest> collections = List.of(
                GeneratedRequest.shipments(INDEXES),
                CollectionRequest.holding("given", List.of(BsonDocument.parse("{_id: 'given'}"))));
        BuildMessages.Start start = new BuildMessages.Start(
                new BuildRequest(address, generated.end(), null, collections), BuildSettings.of("snappy"), "");
        BuildRequest request = Records.fromBytes(Records.toBytes(start), BuildMessages.Start.class)
                .request();
        FileBuild.Means means =
                new FileBuild.Means("snappy", Budget.ofProcess(), PIECE_BYTES, Duration.ofMinutes(1), 0);
        new FileBuild(request, store, folder, means, new BuildMeter()).run();
    }
}
