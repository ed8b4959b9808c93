package cutline.lab.sandbox;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** {@code cutline store serve} as its own process, with one bucket. Closing it deletes the objects. */
public final class LocalStore implements AutoCloseable {
    public static final String BUCKET = "backups";
    public static final String PREFIX = "tollmere";
    public static final String ACCESS_KEY = "cutline-test";
    public static final String SECRET_KEY = "cutline-test-secret";
    public static final String REGION = "us-east-1";
    /** The variables that a client of any local store needs. */
    public static final Map<String, String> CREDENTIALS =
            Map.of("AWS_ACCESS_KEY_ID", ACCESS_KEY, "AWS_SECRET_ACCESS_KEY", SECRET_KEY, "AWS_REGION", REGION);

    private final Path objects;
    private final int port = Ports.take();
    private final Child process;

    /** Nothing runs until {@link #start()}. */
    public LocalStore(Path folder) {
        objects = folder.toAbsolutePath().resolve("store");
        Folders.create(objects.resolve(BUCKET));
        List<String> command = List.of(
                Checkout.launcher().toString(), "store", "serve", "--dir", objects.toString(), "--port", "" + port);
        process = new Child(
                "store",
                command,
                CREDENTIALS,
                Folders.create(folder.resolve("logs")).resolve("store.log"));
    }

    /** Also starts it again after a kill. Returns once it accepts connections. */
    public void start() {
        process.start();
        process.awaitListening(port);
    }

    public Child process() {
        return process;
    }

    public int port() {
        return port;
    }

    public String endpoint() {
        return "http://" + Ports.HOST + ":" + port;
    }

    public String url() {
        return "s3://" + BUCKET + "/" + PREFIX;
    }

    public Path bucketFolder() {
        return objects.resolve(BUCKET);
    }

    @Override
    public void close() {
        process.kill();
        Folders.delete(objects);
    }
}
