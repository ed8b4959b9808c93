package cutline.lab.generated;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import cutline.archive.Archive;
import cutline.base.Budget;
import cutline.base.Parallel;
import cutline.filebuild.BuildMessages;
import cutline.filebuild.BuildMeter;
import cutline.filebuild.BuildPlan;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuildSettings;
import cutline.filebuild.CollectionRequest;
import cutline.filebuild.FileBuild;
import cutline.filebuild.peers.PeerCard;
import cutline.filebuild.peers.PeerPort;
import cutline.filebuild.peers.PeerSettings;
import cutline.filebuild.peers.TlsPeers;
import cutline.past.Reading;
import cutline.run.RunReader;
import cutline.store.ObjectStore;
import cutline.store.RememberingStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import cutline.store.server.DirectoryServer;
import cutline.work.Meter;
import cutline.work.WorkKind;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** Has two members build files from a small generated store, so that the JVM can record which classes and methods a build needs. */
public final class BuildRehearsal {
    private static final String BUCKET = "rehearsal";
    private static final StoreShape SHAPE = StoreShape.parse("60000-8");
    private static final List<String> HOSTS = List.of("0", "1");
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
                build(address, store, folder);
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
        BuildRequest request = relayed(start).request();
        BuildPlan plan = BuildPlan.of(
                Reading.at(Reading.underWay(new Archive(store)), request.time(), null, new RunReader(store)),
                collections);
        Meter.measureProcess(WorkKind.BUILDING, BuildMessages::toLine);
        buildTogether(request.following(plan), new RememberingStore(store), folder);
    }

    private static void buildTogether(BuildRequest request, ObjectStore store, Path folder) {
        FileBuild.Means means =
                new FileBuild.Means("snappy", Budget.ofProcess(), PIECE_BYTES, Duration.ofMinutes(1), 0);
        List<PeerCard> cards = new ArrayList<>();
        List<TlsPeers> group = new ArrayList<>();
        for (String host : HOSTS) {
            PeerPort port = new PeerPort(InetAddress.getLoopbackAddress().getHostAddress(), 0, false, false);
            group.add(new TlsPeers(new PeerSettings(HOSTS, host, port, ""), card -> {
                synchronized (cards) {
                    cards.add(relayed(card));
                    group.forEach(peers -> peers.learn(cards));
                }
            }));
        }
        Parallel.forEach(group.size(), group, peers -> {
            BuildMeter meter = new BuildMeter();
            FileBuild build =
                    new FileBuild(request, store, folder.resolve("member" + peers.self()), means, meter, peers);
            build.run();
            relayed(new BuildMessages.Report(meter.progress(), BuildMessages.End.DONE, ""));
            build.awaitPeers();
        });
    }

    /** As it is after the way between a build and its agent. */
    private static <T extends Record> T relayed(T message) {
        @SuppressWarnings("unchecked") // It is the class of a T.
        Class<T> type = (Class<T>) message.getClass();
        return BuildMessages.fromLine(BuildMessages.toLine(message), type).orElseThrow();
    }
}
