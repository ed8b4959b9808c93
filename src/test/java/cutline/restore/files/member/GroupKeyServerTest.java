package cutline.restore.files.member;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoTimeoutException;
import com.mongodb.ServerAddress;
import cutline.base.SystemClock;
import cutline.bson.Fields;
import cutline.control.ManualClock;
import cutline.index.KeyServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class GroupKeyServerTest {
    private static final BsonDocument COMMAND = Fields.of("aggregate", 1);
    private static final List<byte[]> KEYS = List.of(new byte[] {1});
    private static final int BAD_GEOMETRY = 16755;
    private static final int SHUTTING_DOWN = 91;

    private final AtomicInteger failures = new AtomicInteger();

    @Test
    void aMemberThatIsDownIsPassedOver() {
        KeyServer server = new GroupKeyServer(this::down, _ -> KEYS, this::down, new SystemClock());

        assertThat(server.aggregate(COMMAND)).contains(KEYS);
        assertThat(server.aggregate(COMMAND)).contains(KEYS);
        assertThat(failures).hasValue(1);
    }

    @Test
    void anOutageIsWaitedOutAndGivesUpNothing() {
        KeyServer server = new GroupKeyServer(
                this::down, _ -> failures.get() < 2 ? error(SHUTTING_DOWN) : KEYS, this::down, new SystemClock());

        assertThat(server.aggregate(COMMAND)).contains(KEYS);
    }

    @Test
    void onlyThePrimaryCanRefuse() {
        assertThat(new GroupKeyServer(_ -> error(BAD_GEOMETRY), _ -> KEYS, this::down, new SystemClock())
                        .aggregate(COMMAND))
                .contains(KEYS);
        assertThat(new GroupKeyServer(this::down, _ -> error(BAD_GEOMETRY), this::down, new SystemClock())
                        .aggregate(COMMAND))
                .isEmpty();
    }

    @Test
    void withNoPrimaryAnotherMemberGivesTheKeys() {
        ManualClock clock = new ManualClock();
        KeyServer server = new GroupKeyServer(this::down, this::down, _ -> KEYS, clock);

        assertThat(server.aggregate(COMMAND)).contains(KEYS);
        assertThat(server.aggregate(COMMAND)).contains(KEYS);
        assertThat(failures).as("each server that is down is waited for once").hasValue(2);
        assertThat(clock.uptime()).isLessThan(Duration.ofSeconds(10));
    }

    @Test
    void anotherMembersRefusalCountsOnlyIfNoPrimaryIsElected() {
        ManualClock clock = new ManualClock();
        Function<BsonDocument, List<byte[]>> soonElected =
                command -> clock.uptime().toSeconds() < 10 ? down(command) : KEYS;

        assertThat(new GroupKeyServer(this::down, soonElected, _ -> error(BAD_GEOMETRY), clock).aggregate(COMMAND))
                .contains(KEYS);
        assertThat(new GroupKeyServer(this::down, this::down, _ -> error(BAD_GEOMETRY), clock).aggregate(COMMAND))
                .isEmpty();
    }

    private List<byte[]> down(BsonDocument command) {
        failures.incrementAndGet();
        throw new MongoTimeoutException("no answer to " + command);
    }

    private static List<byte[]> error(int code) {
        throw new MongoCommandException(Fields.of("ok", 0, "code", code, "errmsg", "no"), new ServerAddress());
    }
}
