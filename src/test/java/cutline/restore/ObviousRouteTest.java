package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.LedgerState;
import cutline.base.ClusterTime;
import cutline.lab.generated.ClusterShape;
import cutline.lab.generated.GeneratedCluster;
import cutline.store.MemoryStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObviousRouteTest {
    @Test
    void theSizeIsThatOfAllShardsInTheLastBackupBeforeTheTime() {
        MemoryStore store = new MemoryStore();
        ClusterShape shape = new ClusterShape(2, 1000, 1, ClusterShape.Contents.USUAL, false, false);
        GeneratedCluster generated = new GeneratedCluster(store);
        ClusterTime end = generated.join(List.of(generated.writePart(shape, 0), generated.writePart(shape, 1)));
        LedgerState ledger = new Archive(store).contents();

        assertThat(ObviousRoute.bytesAt(ledger, end)).isBetween(1_900_000L, 2_100_000L);
        assertThat(ObviousRoute.bytesAt(ledger, ClusterTime.MIN)).isZero();
    }
}
