package cutline.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class CachedTableTest {
    private static final BsonDocument VALUE = new BsonDocument();

    private final ManualClock clock = new ManualClock();
    private final Table hub = new MemoryTable(clock);
    private final CachedTable reader = new CachedTable(hub, clock, id -> id.startsWith("own/"), _ -> {});
    private final Table writer = new CachedTable(hub, clock, id -> id.startsWith("own/"), reader::forget);

    @Test
    void anAnnouncedWriteIsSeenAtOnceAndCostsNoOtherRead() {
        assertThat(reader.forDocuments().list(List.of("own/member/"))).isEmpty();
        assertThat(reader.get("own/plan")).isEmpty();
        hub.insert("own/plan", VALUE);

        writer.forDocuments().insert("own/member/a", VALUE);

        assertThat(reader.forDocuments().list(List.of("own/member/"))).hasSize(1);
        assertThat(reader.get("own/plan")).isEmpty();
    }

    @Test
    void aLostAnnouncementOnlyCostsTime() {
        assertThat(reader.get("own/plan")).isEmpty();
        hub.insert("own/plan", VALUE);

        clock.sleep(CachedTable.KEPT_FOR);

        assertThat(reader.get("own/plan")).isPresent();
    }

    @Test
    void aWriterThatLosesARaceReadsTheWinner() {
        assertThat(reader.get("own/plan")).isEmpty();
        hub.insert("own/plan", VALUE);

        assertThat(reader.insert("own/plan", VALUE)).isEmpty();

        assertThat(reader.get("own/plan")).isPresent();
    }

    @Test
    void otherRowsAreAlwaysRead() {
        assertThat(reader.get("lock")).isEmpty();
        hub.insert("lock", VALUE);

        assertThat(reader.get("lock")).isPresent();
    }
}
