package cutline.restore.preview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import cutline.hardware.Hardware;
import cutline.hardware.Limit;
import cutline.hardware.Limit.Resource;
import cutline.hardware.StoreRates;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Three members that build together, against three that build alone. */
class FillRatesTest {
    private static final long MB = 1_000_000;

    @Test
    void aStoreThatIsTheBoundServesAThird() {
        Hardware member = new Hardware(32, 1.0, null, new StoreRates(30 * MB, 3, 90 * MB, 0), 3000 * MB);

        assertThat(filling(member, 3).resource()).isEqualTo(Resource.STORE);
        assertThat(filling(member, 1).seconds() / filling(member, 3).seconds()).isCloseTo(3, within(0.01));
    }

    @Test
    void theLinkBetweenMembersCanBeTheBound() {
        Hardware member = new Hardware(32, 1.0, null, new StoreRates(30 * MB, 3, 90 * MB, 0), 50 * MB);

        assertThat(filling(member, 3).bound()).isEqualTo("a member's link of 50.0 MB/s");
        assertThat(filling(member, 3).seconds()).isLessThan(filling(member, 1).seconds());
    }

    @Test
    void oneThatIsSlowerThanBuildingIsNotUsed() {
        Hardware member = new Hardware(8, 1.0, null, null, 10 * MB);

        assertThat(filling(member, 3)).isEqualTo(filling(member, 1));
    }

    private static Limit filling(Hardware member, int parts) {
        return new FillRates(Collections.nCopies(3, member), parts).ofUsualFiles(480_000 * MB);
    }
}
