package cutline.control;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.control.KeptLocks.Lock;
import cutline.store.StoreAddress;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeptLocksTest {
    private static final StoreAddress STORE = new StoreAddress("backups", "prod", "http://127.0.0.1:1");
    private static final ClusterTime TIME = ClusterTime.of(100, 1);
    private static final Instant UNTIL = Instant.ofEpochSecond(1000);

    private final KeptLocks noted = new KeptLocks(STORE, List.of(new Lock("one", TIME, UNTIL, true)), "locked");

    @Test
    void atAnotherEndpointAllIsLockedAgainAndForgetKeepsItsDate() {
        assertThat(noted.in(STORE).covers("one", UNTIL)).isTrue();

        KeptLocks moved = noted.in(new StoreAddress("backups", "prod", "http://127.0.0.1:2"));

        assertThat(moved.covers("one", UNTIL)).isFalse();
        assertThat(moved.records()).isEmpty();
        assertThat(moved.lastUpTo(TIME)).contains(UNTIL);
    }
}
