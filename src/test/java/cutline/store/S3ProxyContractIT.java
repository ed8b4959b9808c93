package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.lab.sandbox.Ports;
import cutline.store.server.LocalStore;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** The contract against a server that shares no code with ours. It runs as its own process, with its own libraries. */
class S3ProxyContractIT extends StoreContract {
    private static final Path SETUP = Path.of("src/test/s3proxy").toAbsolutePath();
    private static final RetryPolicy<Object> UNTIL_IT_LISTENS = RetryPolicy.builder()
            .withDelay(Duration.ofMillis(100))
            .withMaxRetries(-1)
            .withMaxDuration(Duration.ofMinutes(1))
            .build();

    private static Process server;
    private static String endpoint;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        int port = Ports.take();
        endpoint = "http://127.0.0.1:" + port;
        Files.createDirectories(folder.resolve("data").resolve(LocalStore.BUCKET));
        Path settings = Files.writeString(folder.resolve("s3proxy.properties"), """
                s3proxy.endpoint=%s
                s3proxy.authorization=aws-v2-or-v4
                s3proxy.identity=%s
                s3proxy.credential=%s
                jclouds.provider=filesystem
                jclouds.filesystem.basedir=%s
                """.formatted(
                        endpoint,
                        LocalStore.CREDENTIALS.accessKeyId(),
                        LocalStore.CREDENTIALS.secretAccessKey(),
                        folder.resolve("data")));
        server = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-Dlogback.configurationFile=" + SETUP.resolve("logback.xml"),
                        "-cp",
                        classpath(folder),
                        "org.gaul.s3proxy.Main",
                        "--properties",
                        settings.toString())
                .redirectErrorStream(true)
                .redirectOutput(Path.of("target/s3proxy.log").toFile())
                .start();
        Failsafe.with(UNTIL_IT_LISTENS).run(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());
    }

    @AfterAll
    static void stop() throws InterruptedException {
        if (server != null) {
            server.destroyForcibly().waitFor();
        }
    }

    @Override
    protected ObjectStore openEmpty() {
        return LocalStore.connect(endpoint, "test/" + UUID.randomUUID());
    }

    private static String classpath(Path folder) throws Exception {
        Path classpath = folder.resolve("classpath");
        Process maven = new ProcessBuilder(
                        Path.of(System.getProperty("maven.home"), "bin", "mvn").toString(),
                        "-B",
                        "-q",
                        "-f",
                        SETUP.resolve("pom.xml").toString(),
                        "dependency:build-classpath",
                        "-Dmdep.outputFile=" + classpath)
                .redirectErrorStream(true)
                .start();
        String output = maven.inputReader().readAllAsString();
        assertThat(maven.waitFor()).as(output).isZero();
        return Files.readString(classpath);
    }
}
