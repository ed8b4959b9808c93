package cutline.tools.bench;

import com.google.common.collect.ObjectArrays;
import cutline.base.Io;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Sandbox;
import cutline.store.server.DirectoryServer;
import cutline.tools.shapes.DataShape;
import cutline.tools.shapes.Shop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.Document;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** The backup of a real cluster that was given one shape of data and then lost. This process serves its store as if from afar. */
final class ShapeSource implements AutoCloseable {
    private static final int OPLOG_MB = 2048;

    private final Sandbox lost;
    private final Path objects;
    private final Set<String> asked = ConcurrentHashMap.newKeySet();
    private final String backup;
    private final Snapshot expected;
    private final DirectoryServer server;

    ShapeSource(DataShape shape, long size, Path folder, DistantStore distance) {
        lost = Sandbox.start(cluster(shape).members(1).oplogMb(OPLOG_MB), folder);
        try {
            Shop shop = new Shop(lost.cluster().client());
            lost.cluster().admin(new Document("balancerStop", 1));
            shape.writeBeforeBackup(shop, size);
            lost.init();
            lost.cli().limitedTo(Trial.NO_HURRY).json("backup");
            shape.writeAfterBackup(shop, size);
            backup = lost.cli().limitedTo(Trial.NO_HURRY).json("backup").getString("id");
            expected = new Judge(shop.client()).now();
            lost.destroyCluster();
            lost.store().process().kill();
            objects = lost.store().bucketFolder().resolve("..");
            server = DirectoryServer.start(
                    objects.normalize(),
                    DirectoryServer.LOOPBACK,
                    0,
                    AwsBasicCredentials.create(LocalStore.ACCESS_KEY, LocalStore.SECRET_KEY),
                    handler -> distance.around(noting(handler)));
        } catch (RuntimeException e) {
            lost.close();
            throw e;
        }
    }

    static ClusterSpec cluster(DataShape shape) {
        return ClusterSpec.sharded(shape.shards()).cacheMb(1024).withoutLogins();
    }

    Snapshot expected() {
        return expected;
    }

    /** The arguments that restore the backup by files. */
    String[] restore(String... options) {
        String[] command = {
            "restore",
            "--method=files",
            "--no-undo",
            "--from=" + lost.store().url(),
            "--endpoint=" + server.endpoint(),
            "--backup=" + backup
        };
        return ObjectArrays.concat(command, options, String.class);
    }

    /** Of the objects that were read from. The store also has slices that were merged, which would flatter a comparison. */
    long storedBytes() {
        return asked.stream()
                .map(path -> objects.resolve(path.substring(1)))
                .filter(Files::isRegularFile)
                .mapToLong(file -> Io.get(() -> Files.size(file)))
                .sum();
    }

    @Override
    public void close() {
        server.close();
        lost.close();
    }

    private Handler noting(Handler handler) {
        return new Handler.Wrapper(handler) {
            @Override
            public boolean handle(Request request, Response response, Callback callback) throws Exception {
                asked.add(request.getHttpURI().getDecodedPath());
                return super.handle(request, response, callback);
            }
        };
    }
}
