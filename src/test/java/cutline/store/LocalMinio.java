package cutline.store;

import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Ports;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.model.Credentials;

/** MinIO on loopback, with its console and update check off. Its administrator has the local stores' keys. */
final class LocalMinio implements AutoCloseable {
    static final AwsCredentials ADMINISTRATOR =
            AwsBasicCredentials.create(LocalStore.ACCESS_KEY, LocalStore.SECRET_KEY);
    static final String ROLE = "arn:aws:iam::111122223333:role/agent";

    private final int port = Ports.take();
    private final Path data;
    private final Child process;

    LocalMinio(Path folder) {
        data = Folders.create(folder.resolve("minio"));
        List<String> command = List.of(
                Checkout.root().resolve(".tools/minio-server/bin/minio").toString(),
                "server",
                data.toString(),
                "--address",
                Ports.HOST + ":" + port,
                "--certs-dir",
                folder.resolve("certs").toString());
        // spotless:off
        Map<String, String> environment = Map.of(
                "MINIO_ROOT_USER", LocalStore.ACCESS_KEY,
                "MINIO_ROOT_PASSWORD", LocalStore.SECRET_KEY,
                "MINIO_UPDATE", "off",
                "MINIO_BROWSER", "off",
                "MINIO_CALLHOME_ENABLE", "off");
        // spotless:on
        process = new Child("minio", command, environment, folder.resolve("minio.log"));
        process.start();
        process.awaitListening(port);
        try (S3Client client = client(ADMINISTRATOR)) {
            Await.until("MinIO to start", () -> answers(client));
        }
    }

    String endpoint() {
        return "http://" + Ports.HOST + ":" + port;
    }

    S3Client client(AwsCredentials credentials) {
        return S3Client.builder()
                .endpointOverride(URI.create(endpoint()))
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(() -> credentials)
                .build();
    }

    /** Keys that can do only what {@code policy} allows. */
    AwsSessionCredentials limitedTo(String policy) {
        try (StsClient sts = StsClient.builder()
                .endpointOverride(URI.create(endpoint()))
                .region(Region.US_EAST_1)
                .credentialsProvider(() -> ADMINISTRATOR)
                .build()) {
            Credentials issued = sts.assumeRole(
                            role -> role.roleArn(ROLE).roleSessionName("test").policy(policy))
                    .credentials();
            return AwsSessionCredentials.create(issued.accessKeyId(), issued.secretAccessKey(), issued.sessionToken());
        }
    }

    @Override
    public void close() {
        process.kill();
        Folders.delete(data);
    }

    private static boolean answers(S3Client client) {
        try {
            client.listBuckets();
            return true;
        } catch (SdkException starting) {
            return false;
        }
    }
}
