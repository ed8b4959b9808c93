package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.mongodb.MongoCredential;
import com.mongodb.MongoException;
import com.mongodb.MongoSecurityException;
import com.mongodb.MongoSocketReadException;
import com.mongodb.MongoTimeoutException;
import com.mongodb.ServerAddress;
import cutline.archive.Archive;
import cutline.archive.Outcome;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.cli.output.ProgressLine;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.control.Table;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import java.util.function.LongConsumer;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WaiterTest {
    private static final Result DONE = new Result("b1", Operation.Kind.BACKUP, true, null, null, 1, 1);

    private final Clock clock = new ManualClock();
    private final Table table = new MemoryTable(clock);
    private final Control control = new Control(table, new Silence());
    private final MemoryStore store = new MemoryStore();
    private final StringWriter err = new StringWriter();
    private MongoException outage = new MongoTimeoutException("no primary");
    private boolean configDown;

    @BeforeEach
    void startBackup() {
        control.operations()
                .start(new Operation("b1", Operation.Kind.BACKUP, "ann", Instant.EPOCH, new BsonDocument(), null));
    }

    @Test
    void seesAQuickEndAtOnce() {
        assertThat(await("b1", millis -> finishAfter(millis, 1010))).isEqualTo(DONE);

        assertThat(clock.uptime()).isLessThan(Duration.ofMillis(1060));
    }

    @Test
    void outlastsAFailoverAndSaysSoOnce() {
        Result result = await("b1", millis -> {
            configDown = millis > 1000 && millis < 15_000;
            finishAfter(millis, 20_000);
        });

        assertThat(result).isEqualTo(DONE);
        assertThat(err.toString()).containsOnlyOnce("does not answer");
    }

    @Test
    void outlastsALoginThatIsCutShort() {
        outage = failedLogin(new MongoSocketReadException("Prematurely reached end of stream", new ServerAddress()));

        Result result = await("b1", millis -> {
            configDown = millis > 1000 && millis < 15_000;
            finishAfter(millis, 20_000);
        });

        assertThat(result).isEqualTo(DONE);
    }

    private static MongoException failedLogin(Throwable cause) {
        return new MongoSecurityException(
                MongoCredential.createCredential("ann", "admin", new char[0]), "Exception authenticating", cause);
    }

    @Test
    void findsTheOutcomeInTheStoreWhileTheConfigGroupIsDown() {
        configDown = true;

        Result result = await("b1", millis -> {
            if (millis > 5000) {
                new Archive(store).decide(Outcome.failed("b1", "the config group has no primary", Instant.EPOCH));
            }
        });

        assertThat(result.done()).isFalse();
        assertThat(result.reason()).contains("no primary");
    }

    @Test
    void andWhileItsPrimaryAnswersReadsButCannotCommit() {
        control.leases().claim("b1", ModelGroup.PLAIN, "host", "run");
        new Archive(store).decide(Outcome.failed("b1", "no majority", Instant.EPOCH));

        Result result = await("b1", millis -> assertThat(millis).isLessThan(75_000));

        assertThat(result.reason()).contains("no majority");
    }

    @Test
    void failsABackupWhoseWholeClusterIsGone() {
        configDown = true;

        Result result = await("b1", millis -> assertThat(millis).isLessThan(125_000));

        assertThat(result.reason()).contains("stood still");
        assertThat(new Archive(store).outcome("b1")).map(Outcome::isDone).contains(false);
    }

    @Test
    void followsOneWhoseLogMovesThoughItsOwnRouterIsGone() {
        ModelGroup group = new ModelGroup(new Archive(store), ModelGroup.PLAIN, new Random(1), 10);

        Result result = await("b1", millis -> {
            configDown = millis < 200_000;
            group.advance(1, 0);
            finishAfter(millis, 200_000);
        });

        assertThat(result).isEqualTo(DONE);
    }

    @Test
    void givesUpOnARestoreWhoseRouterStaysAway() {
        control.operations().finish(DONE);
        control.operations()
                .start(new Operation("r1", Operation.Kind.RESTORE, "ann", Instant.EPOCH, new BsonDocument(), null));

        assertThatThrownBy(() -> await("r1", millis -> {
                    assertThat(millis).isLessThan(90_000);
                    configDown = millis > 1000;
                }))
                .isInstanceOf(Failure.class)
                .hasMessageContainingAll("is not known", "cutline wait r1");
    }

    @Test
    void failsABackupThatNoAgentIsThereToBegin() {
        control.settings()
                .put(
                        Rows.ONLY,
                        new Settings(new StoreAddress("bucket", "", null), null, Duration.ofDays(7), true, null));

        Result result = await("b1", millis -> assertThat(millis).isLessThan(130_000));

        assertThat(result.reason()).contains("no agent is running");
        assertThat(control.operations().running()).isEmpty();
    }

    @Test
    void waitsOnForOneThatHasBegun() {
        control.leases().claim("b1", ModelGroup.PLAIN, "host", "run");

        assertThat(await("b1", millis -> finishAfter(millis, 300_000))).isEqualTo(DONE);
    }

    @Test
    void doesNotWaitForWhatNeverRan() {
        assertThatThrownBy(() -> await("typo", _ -> {}))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("'typo'");
    }

    private void finishAfter(long millis, long end) {
        if (millis >= end) {
            control.operations().finish(DONE);
        }
    }

    /** {@code world} is told the time before each of the waiter's reads. */
    private Result await(String id, LongConsumer world) {
        Table flaky = Reflection.newProxy(Table.class, (_, method, arguments) -> {
            world.accept(clock.uptime().toMillis());
            if (configDown) {
                throw outage;
            }
            return method.invoke(table, arguments);
        });
        ProgressLine progress = new ProgressLine(new PrintWriter(err), false, clock);
        return new Waiter(new Control(flaky, new Silence()), _ -> store, clock, progress, id)
                .await(new StoreAddress("bucket", "", null));
    }
}
