package cutline.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Row;
import cutline.control.Silence;
import cutline.control.Table;
import java.time.Duration;
import java.util.Optional;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class PatientTableTest {
    private static final Group GROUP = new Group("s", "one", "one", Group.Role.SHARD);

    private final ManualClock clock = new ManualClock();

    @Test
    void aReadOutlastsAnElection() {
        assertThat(awayFor(Duration.ofSeconds(20)).get("row")).isEmpty();
    }

    @Test
    void butNotALostMajority() {
        assertThatThrownBy(() -> awayFor(Duration.ofMinutes(2)).get("row")).isInstanceOf(MongoException.class);
    }

    @Test
    void aWriteIsNotRepeated() {
        assertThatThrownBy(() -> awayFor(Duration.ofSeconds(20)).insert("row", new BsonDocument()))
                .isInstanceOf(MongoException.class);
    }

    private Table awayFor(Duration outage) {
        Duration began = clock.uptime();
        Table away = Reflection.newProxy(Table.class, (_, _, _) -> {
            if (clock.since(began).compareTo(outage) < 0) {
                throw new MongoException("no primary");
            }
            return Optional.empty();
        });
        Row<Lease> claim = new Control(new MemoryTable(clock), new Silence())
                .leases()
                .claim("r1", GROUP, "host", "run")
                .orElseThrow();
        return new HeldLease(new Control(away, new Silence()), clock, claim)
                .patientControl()
                .table();
    }
}
