package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.chain.Chain;
import cutline.kit.Lab;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.services.s3.S3Client;

/** {@code init --lock kept}, in a MinIO bucket that has Object Lock and no default retention. */
class LockedBackupIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String STORE = "s3://backups/prod";
    private static final Duration PATIENCE = Duration.ofMinutes(4);

    private static LockingBucket minio;
    private static Sandbox sandbox;
    private static Cli cli;

    @BeforeAll
    static void start() {
        minio = LAB.closing(new LockingBucket(LAB.newFolder()));
        try (S3Client s3 = minio.administrator()) {
            s3.createBucket(bucket -> bucket.bucket("versioned"));
            s3.putBucketVersioning(
                    bucket -> bucket.bucket("versioned").versioningConfiguration(to -> to.status("Enabled")));
        }
        Path key = LAB.newFolder().resolve("key.json");
        new KeyFile(key).create();
        sandbox = LAB.sandboxWithoutAgents(ClusterSpec.sharded(1).members(1));
        sandbox.startAgents(member -> AgentSpec.beside(member)
                .with("AWS_ENDPOINT_URL", minio.endpoint())
                .with(KeyFile.VARIABLE, key.toString()));
        cli = sandbox.cli().with("AWS_ENDPOINT_URL", minio.endpoint()).with(KeyFile.VARIABLE, key.toString());
    }

    @Test
    void aStoreThatCannotLockIsRefusedByName() {
        assertRefused("s3://versioned/prod", "--endpoint", minio.endpoint());
        assertRefused(sandbox.store().url(), "--endpoint", sandbox.store().endpoint());
        assertRefused("file://" + LAB.newFolder());
    }

    @Test
    void whatIsLockedRestoresItsBackupAlone() {
        MongoCollection<Document> people =
                sandbox.cluster().client().getDatabase("shop").getCollection("people");
        people.insertMany(List.of(new Document("_id", 1), new Document("_id", 2), new Document("_id", 4)));
        String[] init = {
            "init",
            "--store",
            STORE,
            "--endpoint",
            minio.endpoint(),
            "--schedule",
            "off",
            "--retain",
            "10s",
            "--keep-daily",
            "30d",
            "--lock",
            "kept"
        };
        assertThat(cli.run(init).status()).as("it asks").isEqualTo(2);
        cli.json(ObjectArrays.concat(init, "--yes"));
        Document backup = cli.json("backup");
        String kept = backup.getString("id");
        people.deleteMany(Filters.in("_id", 2, 4));
        people.insertOne(new Document("_id", 3));
        // It is the newest backup, so the floor cannot pass it.
        awaitLockedFor(kept, 29);
        cli.json("backup");
        cli.json("forget", "shop.people", "--id", "2", "--yes");

        Predicate<String> bases = key -> key.contains("/kept/" + kept + "/") && key.contains(Chain.SLOTS);
        sandbox.agents().forEach(Child::pause);
        minio.writeAgain(bases);
        sandbox.agents().forEach(Child::resume);
        Await.until("lost locks to be made again", PATIENCE, () -> minio.isAllLocked(bases));

        cli.json("init", "--keep-daily", "60d");
        awaitLockedFor(kept, 59);
        Await.until(
                "the floor to pass it", PATIENCE, () -> cli.run("list").out().contains("kept until"));
        // The records are locked before the bases, so after this they have that floor.
        cli.json("init", "--keep-daily", "90d");
        awaitLockedFor(kept, 89);
        assertThat(cli.run("delete", kept, "--dry-run").succeeded().err()).contains("It is locked until");
        cli.json("init", "--lock", "off");
        awaitLockedFor(kept, 89);
        cli.json("forget", "shop.people", "--id", "4", "--yes");
        Await.until(
                "the erasures to be locked", PATIENCE, () -> minio.isAllLocked(key -> key.startsWith("prod/erased/")));
        sandbox.agents().forEach(Child::kill);
        Map<String, Instant> left = minio.removeAllThatCanBe("prod");

        assertThat(left.keySet())
                .anyMatch(key -> key.contains("/kept/" + kept + "/"))
                .noneMatch(key -> key.startsWith("groups/") && !key.contains("/kept/" + kept + "/"));
        assertThat(left).allSatisfy((key, until) -> assertThat(until).as(key).isAfter(inDays(29)));
        assertThat(fromWiped("list").succeeded().out()).contains("Only the kept backups can be restored");
        assertThat(fromWiped("get", "shop.people", "--id", "1").err()).contains("only the store's kept backups");
        assertThat(fromWiped("verify").succeeded().out()).contains("They give");
        assertThat(fromWiped("copy", "--to", STORE + "-2", "--json")
                        .succeeded()
                        .json()
                        .getList("restorable", Document.class))
                .hasSize(1);
        String[] findInCopy = {
            "find",
            "shop.people",
            "--where",
            "{}",
            "--time",
            backup.getString("time"),
            "--from",
            STORE + "-2",
            "--endpoint",
            minio.endpoint()
        };
        assertThat(cli.run(findInCopy).succeeded().out().lines().map(Document::parse))
                .containsExactly(new Document("_id", 1));
        people.drop();
        cli.json("init", "--store", STORE + "-3", "--lock", "off");
        sandbox.agents().forEach(Child::start);
        cli.json(
                "restore",
                "--from",
                STORE,
                "--endpoint",
                minio.endpoint(),
                "--backup",
                kept,
                "--yes",
                "--no-undo",
                "--wait-for-lock",
                "2min");
        assertThat(people.find().into(new ArrayList<>())).containsExactly(new Document("_id", 1));
    }

    private static Cli.Result fromWiped(String... arguments) {
        return cli.run(ObjectArrays.concat(
                arguments, new String[] {"--from", STORE, "--endpoint", minio.endpoint()}, String.class));
    }

    private static void assertRefused(String... store) {
        Cli.Result result = cli.run(
                ObjectArrays.concat(new String[] {"init", "--lock", "kept", "--yes", "--store"}, store, String.class));
        assertThat(result.status()).as(result.toString()).isEqualTo(3);
        assertThat(result.err()).contains(store[0], "cannot lock objects");
    }

    private static void awaitLockedFor(String backup, int days) {
        Await.until(
                backup + " to be locked for " + days + " days",
                PATIENCE,
                () -> cli.json("status").getList("locks", Document.class).stream()
                        .anyMatch(lock -> lock.getString("backup").equals(backup)
                                && Instant.parse(lock.getString("until")).isAfter(inDays(days))));
    }

    private static Instant inDays(int days) {
        return Instant.now().plus(days, ChronoUnit.DAYS);
    }
}
