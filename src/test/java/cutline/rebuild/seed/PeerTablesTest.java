package cutline.rebuild.seed;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class PeerTablesTest {
    @Test
    void theCappedTableThatARestoreLeavesIsReadWithNoSnapshot() {
        assertThat(findOf("cutline.commands")).doesNotContainKey("readConcern");
        assertThat(findOf("system.users")).containsKey("readConcern");
    }

    private static BsonDocument findOf(String table) {
        return PeerTables.findAt(
                new CatalogEntry("admin", table, new UUID(1, 1), new BsonDocument(), List.of()), ClusterTime.of(1, 1));
    }
}
