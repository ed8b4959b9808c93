package cutline.restore.verify;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.inspect.IdRange;
import cutline.inspect.SyntheticWeek;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.verify.SharedSums.Ranges;
import cutline.store.MemoryStore;
import java.util.List;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SharedSumsTest {
    private static final int DOCUMENTS = 96_000;
    private static final int SHARDS = 3;

    /** Each range is read from every shard, so their number must not grow with the square of the shards. */
    @Test
    void shardsThatEachHoldIdsFromEndToEndGiveFewRangesAndEvenShares() {
        Archive archive = new Archive(new MemoryStore());
        new SyntheticWeek(archive, DOCUMENTS, "depot", SHARDS).storeWithoutWrites();
        ClusterAt past = ClusterAt.of(archive.view(), ClusterTime.of(SyntheticWeek.START + 1, 0));
        CollectionAt parcels = past.collection("a", "parcels").orElseThrow();
        long bytes = parcels.parts().stream().mapToLong(past::estimateBytes).sum();

        List<Ranges> shares = SharedSums.divide(past, new Name("a", "parcels"), parcels, bytes, SHARDS);

        List<IdRange> all =
                shares.stream().flatMap(share -> share.ids().stream()).toList();
        assertThat(all).hasSize(4 * SHARDS + 1);
        assertThat(all.getFirst().min()).isNull();
        assertThat(all.getLast().max()).isNull();
        for (int i = 1; i < all.size(); i++) {
            assertThat(all.get(i).min()).isEqualTo(all.get(i - 1).max());
        }
        assertThat(shares)
                .hasSize(SHARDS)
                .allSatisfy(share -> assertThat(documentsIn(share))
                        .isBetween(DOCUMENTS / SHARDS * 4 / 5, DOCUMENTS / SHARDS * 6 / 5));
    }

    private static int documentsIn(Ranges share) {
        return number(share.ids().getLast().max(), DOCUMENTS)
                - number(share.ids().getFirst().min(), 0);
    }

    private static int number(@Nullable BsonValue bound, int ifOpen) {
        return bound == null ? ifOpen : bound.asInt32().getValue();
    }
}
