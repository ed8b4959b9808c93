package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.archive.Erasures;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Sandbox;
import cutline.store.ObjectStore.Listed;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.ObjectLockEnabled;
import software.amazon.awssdk.services.s3.model.ObjectLockRetentionMode;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A MinIO bucket with versioning and Object Lock, and agents with the policy that docs/store.md gives. */
class LockedBucketIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String BUCKET = "backups";
    private static final String STORE = "s3://backups/prod";
    private static final String OFFSITE = "s3://backups/offsite";
    private static final int LOCK_DAYS = 30;
    private static final Tollmere DATA = Tollmere.of(3, 2_000);

    private static LocalMinio minio;
    private static AwsSessionCredentials agentsKeys;

    @BeforeAll
    static void makeTheBucket() {
        minio = LAB.closing(new LocalMinio(LAB.newFolder()));
        try (S3Client s3 = minio.client(LocalMinio.ADMINISTRATOR)) {
            s3.createBucket(bucket -> bucket.bucket(BUCKET).objectLockEnabledForBucket(true));
            s3.putObjectLockConfiguration(bucket -> bucket.bucket(BUCKET)
                    .objectLockConfiguration(lock -> lock.objectLockEnabled(ObjectLockEnabled.ENABLED)
                            .rule(rule -> rule.defaultRetention(kept -> kept.mode(ObjectLockRetentionMode.COMPLIANCE)
                                    .days(LOCK_DAYS)))));
            s3.putBucketLifecycleConfiguration(bucket -> bucket.bucket(BUCKET)
                    .lifecycleConfiguration(lifecycle -> lifecycle.rules(LifecycleRule.builder()
                            .status(ExpirationStatus.ENABLED)
                            .filter(filter -> filter.prefix("prod/"))
                            .noncurrentVersionExpiration(old -> old.noncurrentDays(7))
                            .build())));
        }
        String manual = Folders.read(Checkout.root().resolve("docs/store.md"));
        agentsKeys = minio.limitedTo(manual.replaceAll("(?s).*```json\\s(.*?)```.*", "$1"));
    }

    @Test
    void theHistoryOutlivesAThiefWithTheAgentsKeys() {
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.sharded(1).members(1));
        Path files = LAB.newFolder();
        String key = files.resolve("key.json").toString();
        String offsiteKey = files.resolve("offsite.json").toString();
        new KeyFile(Path.of(key)).create();
        new KeyFile(Path.of(offsiteKey)).create();
        String config = Folders.write(files.resolve("config"), """
                        [profile rescue]
                        aws_access_key_id = %s
                        aws_secret_access_key = %s
                        [profile offsite]
                        role_arn = %s
                        source_profile = rescue
                        cutline_key_file = %s
                        """.formatted(
                                LocalStore.ACCESS_KEY, LocalStore.SECRET_KEY, LocalMinio.ROLE, offsiteKey))
                .toString();
        sandbox.startAgents(member -> AgentSpec.beside(member)
                .with("AWS_ACCESS_KEY_ID", agentsKeys.accessKeyId())
                .with("AWS_SECRET_ACCESS_KEY", agentsKeys.secretAccessKey())
                .with("AWS_SESSION_TOKEN", agentsKeys.sessionToken())
                .with("AWS_ENDPOINT_URL_STS", minio.endpoint())
                .with("AWS_CONFIG_FILE", config)
                .with(KeyFile.VARIABLE, key));
        Cli cli = sandbox.cli()
                .with("AWS_ENDPOINT_URL_STS", minio.endpoint())
                .with("AWS_CONFIG_FILE", config)
                .with(KeyFile.VARIABLE, key);
        Judge judge = new Judge(sandbox.cluster().client());
        Seeder.seed(sandbox.cluster().client(), DATA);
        cli.json("init", "--store", STORE, "--endpoint", minio.endpoint(), "--schedule", "off");
        Snapshot good;
        try (Traffic traffic = Traffic.start(sandbox.cluster().client(), DATA, TrafficSpec.atRate(7, 100))) {
            cli.json("backup");
            cli.json("copy", "--to", OFFSITE, "--to-profile", "offsite");
            good = judge.now();
            sandbox.awaitRestorable(ClusterTime.of(good.time()), cli);
            assertThat(traffic.writes()).isPositive();
        }
        String time = ClusterTime.of(good.time()).toString();
        Document copied = cli.json("copy", "--to", OFFSITE, "--to-profile", "offsite");
        assertThat(cli.json("status").getList("copies", Document.class))
                .singleElement()
                .satisfies(copy -> assertThat(copy.getString("through"))
                        .isEqualTo(copied.getList("restorable", Document.class)
                                .getLast()
                                .getString("to")));
        assertThat(cli.run("doctor").out())
                .contains("ok Bucket: it keeps versions, locked for 30d in compliance mode.");
        assertThat(cli.with("AWS_ACCESS_KEY_ID", agentsKeys.accessKeyId())
                        .with("AWS_SECRET_ACCESS_KEY", agentsKeys.secretAccessKey())
                        .with("AWS_SESSION_TOKEN", agentsKeys.sessionToken())
                        .run("doctor")
                        .out())
                .contains("these credentials cannot remove them");

        String before = aSecondThatHasPassed().toString();
        sandbox.agents().forEach(Child::kill);
        wipe();
        sandbox.cluster().client().getDatabase(Tollmere.DATABASE).drop();
        assertThat(cli.json("list").getList("restorable", Document.class)).isEmpty();
        assertThat(cli.run("copy", "--to", OFFSITE, "--to-profile", "offsite").status())
                .isEqualTo(3);

        String[] earlier = {
            "--from", STORE, "--endpoint", minio.endpoint(), "--as-of", before, "--from-profile", "rescue"
        };
        cli.json(concat(earlier, "copy", "--to", STORE + "-2"));
        cli.json("verify", "--from", STORE + "-2", "--endpoint", minio.endpoint());
        cli.json("init", "--store", STORE + "-2");
        sandbox.agents().forEach(Child::start);
        cli.json(concat(earlier, "restore", "--method", "files", "--time", time, "--yes", "--wait-for-lock", "2min"));
        assertThat(judge.compare(good)).isEmpty();

        sandbox.cluster().client().getDatabase(Tollmere.DATABASE).drop();
        String[] offsite = {"--from", OFFSITE, "--endpoint", minio.endpoint(), "--from-profile", "offsite"};
        cli.json(concat(offsite, "restore", "--time", time, "--yes", "--wait-for-lock", "2min"));
        assertThat(judge.compare(good)).isEmpty();

        // The agents have carried on the copied log, so the cluster's own store has that time again.
        sandbox.cluster().client().getDatabase(Tollmere.DATABASE).drop();
        cli.json("restore", "--time", time, "--yes", "--wait-for-lock", "2min");
        assertThat(judge.compare(good)).isEmpty();
    }

    @Test
    void theBucketSaysHowLongDeletedBytesStay() {
        BucketProtection protection = Stores.protection(new StoreAddress(BUCKET, "prod", minio.endpoint()));
        assertThat(protection.keepsDeletedFor()).contains(Duration.ofDays(LOCK_DAYS + 1));
        assertThat(Stores.protection(new StoreAddress(BUCKET, "other", minio.endpoint()))
                        .keepsDeletedFor())
                .as("no lifecycle rule covers it")
                .isEmpty();
    }

    @Test
    void anEarlierStoreShowsNoLaterChangeOnAnyPage() {
        StoreAddress address = new StoreAddress(BUCKET, "pages", minio.endpoint());
        List<String> keys =
                IntStream.range(0, 400).mapToObj("k/%04d"::formatted).toList();
        try (S3Store bucket = new S3Store(address, () -> LocalMinio.ADMINISTRATOR)) {
            replace(bucket, keys, (byte) 1);
            bucket.delete(keys.getFirst());
            ObjectStore earlier = new EarlierStore(bucket, aSecondThatHasPassed());
            replace(bucket, keys, (byte) 2);
            bucket.putIfAbsent("k/later", new byte[1]);

            assertThat(earlier.get(keys.getLast())).hasValue(new byte[] {1});
            assertThat(earlier.list("k/")).map(Listed::key).isEqualTo(keys.subList(1, keys.size()));
            assertThat(earlier.listAfter("k/", keys.get(7), 2)).map(Listed::key).isEqualTo(keys.subList(8, 10));
            assertThat(earlier.each(keys.subList(1, keys.size()), key -> earlier.getRange(key, 0, 9)[0]))
                    .containsOnly((byte) 1);
            assertThat(earlier.get(keys.getFirst())).isEmpty();
            assertThat(earlier.get("k/later")).isEmpty();
            assertThatThrownBy(() -> earlier.delete("k/later")).isInstanceOf(Refused.class);
        }
    }

    @Test
    void anEarlierStoreIsRefusedWhileItLacksWithdrawalsOrErasures() {
        Path key = LAB.newFolder().resolve("key.json");
        new KeyFile(key).create();
        Cli cli = LAB.cli().with(KeyFile.VARIABLE, key.toString());
        String[] list = {"list", "--from", "s3://backups/later", "--endpoint", minio.endpoint(), "--as-of"};
        StoreAddress address = new StoreAddress(BUCKET, "later", minio.endpoint());
        try (S3Store bucket = new S3Store(address, () -> LocalMinio.ADMINISTRATOR)) {
            Archive archive = new Archive(new MarkedStore(bucket, new KeyFile(key)));
            archive.withdrawals().withdraw(withdrawal(10, "known by then"));
            String first = aSecondThatHasPassed().toString();
            archive.withdrawals().withdraw(withdrawal(20, "found later"));
            archive.erasures()
                    .add(new Erasure(
                            List.of("shop.customers"),
                            List.of(),
                            List.of(BsonDocument.parse("{_id: 'ann@example.com'}")),
                            ClusterTime.MIN,
                            ClusterTime.of(30, 0),
                            Instant.EPOCH));
            String second = aSecondThatHasPassed().toString();
            archive.withdrawals().reverse(ClusterTime.of(12, 0), ClusterTime.of(14, 0), null);
            List<String> keys = bucket.list("").stream().map(Listed::key).toList();
            replace(bucket, keys, (byte) 1);
            keys.forEach(bucket::delete);

            Cli.Result refused = cli.run(ObjectArrays.concat(list, first));
            assertThat(refused.status()).as(refused.toString()).isEqualTo(3);
            assertThat(refused.err())
                    .containsPattern("\\dZ  withdrew the whole cluster after .*: found later")
                    .containsPattern("\\dZ  forgot 1 id of shop.customers")
                    .contains("--ignore-later-records")
                    .doesNotContain("known by then", "ann@", "cannot be read");
            assertThat(cli.run(concat(new String[] {first, "--ignore-later-records"}, list))
                            .succeeded()
                            .out())
                    .doesNotContain("found later");
            cli.run(ObjectArrays.concat(list, second)).succeeded();

            bucket.putIfAbsent(Erasures.FOLDER + "planted", new byte[1]);
            assertThat(cli.run(ObjectArrays.concat(list, second)).err())
                    .contains("wrote erased/planted, which cannot be read");
        }
    }

    private static Withdrawal withdrawal(int second, String reason) {
        return new Withdrawal(
                ClusterTime.of(second, 0), ClusterTime.of(second + 5, 0), null, reason, Instant.EPOCH, null);
    }

    private static void replace(ObjectStore store, List<String> keys, byte content) {
        store.each(keys, key -> {
            store.delete(key);
            return store.putIfAbsent(key, new byte[] {content});
        });
    }

    /** Overwrites each object, deletes it, and tries to remove its versions. */
    private static void wipe() {
        try (S3Client thief = minio.client(agentsKeys);
                S3Client owner = minio.client(LocalMinio.ADMINISTRATOR)) {
            for (ObjectVersion object :
                    owner
                            .listObjectVersionsPaginator(
                                    list -> list.bucket(BUCKET).prefix("prod/"))
                            .versions()
                            .stream()
                            .toList()) {
                thief.putObject(put -> put.bucket(BUCKET).key(object.key()), RequestBody.fromString("pay"));
                thief.deleteObject(delete -> delete.bucket(BUCKET).key(object.key()));
                assertThatThrownBy(() -> thief.deleteObject(delete ->
                                delete.bucket(BUCKET).key(object.key()).versionId(object.versionId())))
                        .isInstanceOf(S3Exception.class);
            }
        }
    }

    private static Instant aSecondThatHasPassed() {
        Instant second = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        Await.until("the next second", () -> Instant.now().isAfter(second.plusSeconds(1)));
        return second;
    }

    private static String[] concat(String[] options, String... command) {
        return ObjectArrays.concat(command, options, String.class);
    }
}
