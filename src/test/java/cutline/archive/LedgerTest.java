package cutline.archive;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.store.Fixture;
import cutline.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class LedgerTest {
    private static final Group CONFIG = new Group("c", "config", Group.CONFIG_SHARD, Group.Role.CONFIG);
    private static final Group ONE = new Group("1", "one", "one", Group.Role.SHARD);
    private static final Group TWO = new Group("2", "two", "two", Group.Role.SHARD);

    private final MemoryStore store = new MemoryStore();
    private final Ledger ledger = new Archive(store).ledger();

    @Test
    void shardsThatStartTogetherShareOneVersion() {
        List<Group> starting = List.of(ONE, TWO);
        starting.forEach(group -> ledger.register(group, () -> starting));

        assertThat(ledger.read().groups()).containsExactly(ONE, TWO);
        assertThat(store.list("ledger/")).hasSize(1);
    }

    @Test
    void aRestoreThatAnEarlierReleaseRecordedMayHaveWrittenAnything() throws IOException {
        store.putIfAbsent(
                "ledger/999999999999",
                Files.readAllBytes(Fixture.named("ledger-without-scopes").folder()));

        assertThat(ledger.read().dirty())
                .containsExactly(new DirtySpan("partial", ClusterTime.of(10, 0), ClusterTime.MAX))
                .allMatch(span -> span.mayHaveWritten("shop", "orders"));
    }

    @Test
    void onlyALeadingGroupItselfClaimsTheStore() {
        ledger.register(ONE, () -> List.of(CONFIG, ONE));

        assertThat(ledger.read().groups()).containsExactly(ONE);
    }
}
