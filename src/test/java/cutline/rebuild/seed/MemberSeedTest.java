package cutline.rebuild.seed;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.compaction.ModelGroup;
import cutline.control.ManualClock;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MemberSeedTest {
    private static final Group CONFIG = new Group("c", "cfg", Group.CONFIG_SHARD, Group.Role.CONFIG);
    private static final Group SHARD = new Group("s", "east", "east", Group.Role.SHARD);

    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup config = new ModelGroup(archive, CONFIG, new Random(1), 1);
    private final ModelGroup shard = new ModelGroup(archive, SHARD, new Random(2), 1);

    @Test
    void itWaitsForTheConfigGroupsLogToo() {
        shard.done("first", config.copy("first", 1), shard.copy("first", 1));
        shard.advance(10, 1);
        assertThatThrownBy(() -> awaitLogs(shard.now()))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("the log of cfg is more than 5m behind");

        config.advance(10, 1);
        assertThatCode(() -> awaitLogs(shard.now())).doesNotThrowAnyException();
    }

    private void awaitLogs(ClusterTime time) {
        MemberSeed.awaitLogs(archive, List.of(CONFIG, SHARD), time, new ManualClock());
    }
}
