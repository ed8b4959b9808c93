package cutline.restore.preview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import cutline.hardware.Hardware;
import cutline.hardware.Limit;
import cutline.hardware.Limit.Resource;
import cutline.hardware.PeerRates;
import cutline.hardware.StoreRates;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Three members that build together, against three that build alone. */
class FillRatesTest {
    private static final long MB = 1_000_000;

    @Test
    void aStoreThatIsTheBoundServesAThird() {
        Hardware member =
                new Hardware(32, 1.0, null, new StoreRates(30 * MB, 3, 90 * MB, 0), new PeerRates(3000 * MB, 0));

        assertThat(filling(member, 3).resource()).isEqualTo(Resource.STORE);
        assertThat(filling(member, 1).seconds() / filling(member, 3).seconds()).isCloseTo(3, within(0.01));
    }

    @Test
    void theLinkBetweenMembersCanBeTheBound() {
        Hardware member =
                new Hardware(32, 1.0, null, new StoreRates(30 * MB, 3, 90 * MB, 0), new PeerRates(50 * MB, 0));

        assertThat(filling(member, 3).bound()).isEqualTo("a member's link of 50.0 MB/s");
        assertThat(filling(member, 3).seconds()).isLessThan(filling(member, 1).seconds());
    }

    @Test
    void oneThatIsSlowerThanBuildingIsNotUsed() {
        Hardware member = new Hardware(8, 1.0, null, null, new PeerRates(10 * MB, 0));

        assertThat(filling(member, 3)).isEqualTo(filling(member, 1));
    }

    /** As in a restore that nobody has planned, where the store is not measured. */
    @Test
    void whatTrafficCostsBetweenPeersCountsForAllOfIt() {
        Hardware free = new Hardware(2, 1.0, null, null, new PeerRates(165 * MB, 0));
        Hardware tunnelled = free.receiving(new PeerRates(165 * MB, 2e-9));
        double fetched = 390e9 / 3;
        double pulled = 480e9 * 2 / 3;

        assertThat(filling(tunnelled, 3).seconds()
                        - filling(free.receiving(null), 3).seconds())
                .isCloseTo(2e-9 * (fetched + 2 * pulled), within(1.0));
    }

    private static Limit filling(Hardware member, int parts) {
        return new FillRates(Collections.nCopies(3, member), parts).ofUsualFiles(480_000 * MB);
    }
}
