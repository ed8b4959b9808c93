package cutline.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.ClassPath;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.lab.generated.CommandRehearsal;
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
import java.time.Duration;
import java.util.UUID;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** Loads the code that commands run, so that the JVM can record its start-up cache. It needs no MongoDB. */
public final class Rehearsal {
    /** Every cached class costs time and memory at each start, so of the driver only logins and writes are added. */
    private static final Pattern LOADED_UNTRIED = Pattern.compile(
            "cutline\\.(?!lab|store\\.(Azure|Google)).*|com\\.mongodb\\..*(Scram|Sasl|FindAndModify).*|dev\\.failsafe\\..*");

    private static final String BUCKET = "rehearsal";
    /** A command that waits for what a stand-in never does must not hold up the build. */
    private static final Duration COMMAND_LIMIT = Duration.ofSeconds(30);

    private Rehearsal() {}

    public static void main(String[] args) throws IOException {
        run("status", "--help");
        HeadStart.prepareCompression();
        useStore();
        for (ClassPath.ClassInfo type :
                ClassPath.from(ClassLoader.getSystemClassLoader()).getAllClasses()) {
            if (LOADED_UNTRIED.matcher(type.getName()).matches()) {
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
            System.setProperty("aws.accessKeyId", credentials.accessKeyId());
            System.setProperty("aws.secretAccessKey", credentials.secretAccessKey());
            CommandRehearsal.run(new StoreAddress(BUCKET, "", server.endpoint()), store, Rehearsal::run);
        } finally {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static void run(String... command) {
        PrintWriter nowhere = new PrintWriter(Writer.nullWriter());
        Thread running = Thread.ofPlatform().daemon().start(() -> Main.run(nowhere, nowhere, command));
        Uninterruptibles.joinUninterruptibly(running, COMMAND_LIMIT);
    }

    private static void load(ClassPath.ClassInfo type) {
        try {
            Class<?> _ = type.load();
        } catch (NoClassDefFoundError e) {
            // It needs one of the driver's optional libraries, so no command can use it either.
        }
    }
}
