package cutline.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.ClassPath;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.StoreCheck;
import cutline.store.Stores;
import cutline.store.server.DirectoryServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** Loads the code that commands run, so that the JVM can record its start-up cache. It needs no MongoDB. */
public final class Rehearsal {
    private static final Pattern LOADED_UNTRIED =
            Pattern.compile("cutline\\..*|org\\.bson\\..*|com\\.mongodb\\..*|dev\\.failsafe\\..*");
    /** Every cached class costs time and memory at each start, so those that commands do not use are left out. */
    private static final Pattern UNUSED = Pattern.compile(
            "^cutline\\.lab|(?i:async|gridfs|vault|crypt|pojo|netty|tlschannel|geojson|search|mql|clientbulk|observability)");

    private static final String BUCKET = "rehearsal";

    private Rehearsal() {}

    public static void main(String[] args) throws IOException {
        PrintWriter nowhere = new PrintWriter(Writer.nullWriter());
        Main.run(nowhere, nowhere, "status", "--help");
        HeadStart.prepareCompression();
        useStore();
        for (ClassPath.ClassInfo type :
                ClassPath.from(ClassLoader.getSystemClassLoader()).getAllClasses()) {
            if (LOADED_UNTRIED.matcher(type.getName()).matches()
                    && !UNUSED.matcher(type.getName()).find()) {
                load(type);
            }
        }
    }

    private static void useStore() throws IOException {
        Path folder = Files.createTempDirectory("cutline-rehearsal");
        Files.createDirectory(folder.resolve(BUCKET));
        AwsCredentials credentials =
                AwsBasicCredentials.create(BUCKET, UUID.randomUUID().toString());
        try (DirectoryServer server = DirectoryServer.start(folder, DirectoryServer.LOOPBACK, 0, credentials);
                ObjectStore store =
                        Stores.openRaw(new StoreAddress(BUCKET, "", server.endpoint()), () -> credentials)) {
            StoreCheck.requireConditionalWrites(store);
            store.create("object", new byte[2]);
            store.getRange("object", 1, 1);
            store.get("absent");
        } finally {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static void load(ClassPath.ClassInfo type) {
        try {
            Class<?> _ = type.load();
        } catch (NoClassDefFoundError e) {
            // It needs one of the driver's optional libraries, so no command can use it either.
        }
    }
}
