package cutline.store.server;

import static cutline.store.StoreContract.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Failure;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import cutline.store.Stores;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** What the directory server does beyond the contract. */
class DirectoryServerIT {
    private static final byte[] BYTES = randomBytes(1, 300_000);

    @TempDir
    Path outside;

    private Path served;
    private LocalStore server;
    private ObjectStore store;

    @BeforeEach
    void start() throws IOException {
        served = outside.resolve("served");
        Files.writeString(outside.resolve("private"), "private");
        server = new LocalStore(served);
        store = LocalStore.connect(server.endpoint(), "");
    }

    @AfterEach
    void stop() {
        store.close();
        server.close();
    }

    @Test
    void onlyItsOwnerCanReadWhatItStores() throws IOException {
        store.create("folder/object", BYTES);
        try (Stream<Path> files = Files.walk(served)) {
            Path object = files.filter(file -> file.endsWith("folder/object"))
                    .findAny()
                    .orElseThrow();
            assertThat(Files.getPosixFilePermissions(object)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
            assertThat(Files.getPosixFilePermissions(object.getParent()))
                    .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "../../private",
                "../../new",
                "a/../../../private",
                "../.uploads/x",
                "a//b",
                "a/./b",
                "a\0b",
                "link/private",
                "link/new",
                "file-link"
            })
    void cannotBeLedOutsideItsFolder(String key) throws IOException {
        Files.createSymbolicLink(served.resolve("backups/link"), outside);
        Files.createSymbolicLink(served.resolve("backups/file-link"), outside.resolve("private"));
        assertThatThrownBy(() -> store.get(key)).isInstanceOf(StoreUnavailable.class);
        assertThatThrownBy(() -> store.putIfAbsent(key, new byte[1])).isInstanceOf(StoreUnavailable.class);
        assertThatThrownBy(() -> store.delete(key)).isInstanceOf(StoreUnavailable.class);
        assertThatThrownBy(() -> store.list(key + "/")).isInstanceOf(StoreUnavailable.class);
        assertThat(store.list("")).isEmpty();
        try (Stream<Path> files = Files.walk(outside)) {
            assertThat(files.filter(file -> Files.isRegularFile(file) && !Files.isSymbolicLink(file)))
                    .containsExactly(outside.resolve("private"));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "backups, stranger, cutline-test-secret, InvalidAccessKeyId",
        "backups, cutline-test, guess, SignatureDoesNotMatch",
        "absent, cutline-test, cutline-test-secret, Create the bucket",
        ".uploads, cutline-test, cutline-test-secret, InvalidBucketName"
    })
    void namesAWrongKeyOrBucket(String bucket, String id, String secret, String reason) {
        StoreAddress address = new StoreAddress(bucket, "", server.endpoint());
        try (ObjectStore wrong = Stores.openRaw(address, () -> AwsBasicCredentials.create(id, secret))) {
            assertThatThrownBy(() -> wrong.putIfAbsent("key", BYTES)).hasMessageContaining(reason);
            assertThatThrownBy(() -> wrong.get("key")).hasMessageContaining(reason);
        }
    }

    @Test
    void refusesAnUnsignedRequest() throws IOException {
        store.create("key", BYTES);
        HttpURLConnection unsigned = (HttpURLConnection)
                URI.create(server.endpoint() + "/backups/key").toURL().openConnection();
        assertThat(unsigned.getResponseCode()).isEqualTo(403);
    }

    @Test
    void aKeyCannotAlsoBeAFolder() {
        store.create("a/b", BYTES);
        assertThatThrownBy(() -> store.putIfAbsent("a", BYTES)).hasMessageContaining("folder");
        assertThatThrownBy(() -> store.putIfAbsent("a/b/c", BYTES)).hasMessageContaining("folder");
        assertThat(store.get("a")).isEmpty();
        store.delete("a/b");
        assertThat(served.resolve("backups")).isEmptyDirectory();
    }

    @Test
    void servesAClientWithTheSdksDefaultSettings() {
        try (S3Client s3 = S3Client.builder()
                .endpointOverride(URI.create(server.endpoint()))
                .forcePathStyle(true)
                .region(Region.EU_WEST_1)
                .credentialsProvider(() -> LocalStore.CREDENTIALS)
                .build()) {
            s3.createBucket(bucket -> bucket.bucket("other"));
            s3.putObject(put -> put.bucket("other").key("a/b"), RequestBody.fromString("replaced"));
            s3.putObject(put -> put.bucket("other").key("a/b"), RequestBody.fromBytes(BYTES));
            assertThat(s3.getObjectAsBytes(get -> get.bucket("other").key("a/b"))
                            .asByteArray())
                    .isEqualTo(BYTES);
            assertThat(s3.headObject(head -> head.bucket("other").key("a/b")).contentLength())
                    .isEqualTo(BYTES.length);
            assertThat(s3.listObjectsV2(list -> list.bucket("other").delimiter("/"))
                            .commonPrefixes())
                    .extracting(CommonPrefix::prefix)
                    .containsExactly("a/");
            assertThatThrownBy(() -> s3.createMultipartUpload(
                            upload -> upload.bucket("other").key("c")))
                    .isInstanceOf(S3Exception.class)
                    .hasMessageContaining("does not support");
        }
    }

    @Test
    void aRestartKeepsObjectsAndClearsUnfinishedUploads() throws IOException {
        store.create("key", BYTES);
        Path unfinished = Files.write(served.resolve(".uploads/unfinished"), BYTES);
        int port = URI.create(server.endpoint()).getPort();
        assertThatThrownBy(() -> DirectoryServer.start(served, DirectoryServer.LOOPBACK, port, LocalStore.CREDENTIALS))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("in use");
        assertThat(unfinished).exists();
        stop();
        start();
        assertThat(unfinished).doesNotExist();
        assertThat(store.require("key")).isEqualTo(BYTES);
    }
}
