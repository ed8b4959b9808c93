package cutline.hardware;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.hardware.Limit.Resource;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LimitTest {
    private static final Demand SHARD = new Demand(27_300_000_000L, 14_100_000_000L, 15_600_000_000L);
    private static final Hardware TUNNELLED = new Hardware(
            2, 1.0, new DiskRates(900_000_000, 900_000_000), new StoreRates(83_000_000, 3, 165_000_000, 0));

    @Test
    void eachMemberMustReceiveEveryStoredByte() {
        Limit limit = Limit.ofRestore(Collections.nCopies(3, TUNNELLED), SHARD);

        assertThat(limit.seconds()).isBetween(85.0, 86.0);
        assertThat(limit.resource()).isEqualTo(Resource.STORE);
        assertThat(limit.bound()).isEqualTo("a way to the store of 165.0 MB/s");
    }

    @Test
    void aLinkThatIsAsSlowFromPeersAsFromTheStoreIsNamed() {
        assertThat(Limit.ofRestore(Collections.nCopies(3, TUNNELLED.receiving(new PeerRates(150_000_000L, 0))), SHARD)
                        .bound())
                .isEqualTo("a member's link of 165.0 MB/s");
    }

    @Test
    void whereEachMembersWayToTheStoreIsSlowItsPeersCanBringTheRest() {
        Hardware member = new Hardware(16, 1.0, null, new StoreRates(50_000_000, 3, 50_000_000, 0));

        assertThat(Limit.ofRestore(Collections.nCopies(3, member.receiving(new PeerRates(1_000_000_000L, 0))), SHARD))
                .isEqualTo(new Limit(94, Resource.STORE, "a way to the store of 150.0 MB/s"));
        assertThat(Limit.ofRestore(Collections.nCopies(3, member.receiving(new PeerRates(100_000_000L, 0))), SHARD))
                .isEqualTo(new Limit(141, Resource.LINK, "a member's link of 100.0 MB/s"));
    }

    @Test
    void whereTrafficCostsProcessorTimeTheLimitDoesNotTurnOnTheRateThatAProbeSaw() {
        PeerRates tunnel = new PeerRates(165_000_000, 0.75 / 330e6);

        for (long best : List.of(250_000_000L, 285_000_000L, 400_000_000L)) {
            Hardware member = new Hardware(2, 1.0, null, new StoreRates(83_000_000, 3, best, 0.75 / 330e6), tunnel);
            Limit limit = Limit.ofRestore(Collections.nCopies(3, member), SHARD);

            assertThat(limit.seconds()).isBetween(70.0, 71.0);
            assertThat(limit.bound()).isEqualTo("6 processor cores that the network's traffic also keeps busy");
        }
    }

    @Test
    void whereOnlyThePeersTrafficIsCostlyEachMemberMayBuildAlone() {
        Hardware member = new Hardware(
                2, 1.0, null, new StoreRates(1_000_000_000, 3, 1_000_000_000, 0), new PeerRates(50_000_000, 1e-8));

        assertThat(Limit.ofRestore(Collections.nCopies(3, member), SHARD).seconds())
                .isBetween(51.8, 52.0);
    }

    @Test
    void oneSlowProbeOfTheStoreAmongManyDoesNotSetTheLimit() {
        PeerRates peers = new PeerRates(1_000_000_000, 0);
        Limit.Part usual = new Limit.Part(Collections.nCopies(3, TUNNELLED.receiving(peers)), SHARD);
        Hardware unlucky = TUNNELLED.receiving(peers).withStore(new StoreRates(20_000_000, 3, 62_500_000, 0));

        assertThat(Limit.ofRestore(List.of(usual, new Limit.Part(Collections.nCopies(3, unlucky), SHARD), usual)))
                .isEqualTo(Limit.ofRestore(List.of(usual)));
    }

    @Test
    void aSlowDiskCountsOnlyIfTheMajorityNeedsIt() {
        Hardware slow = new Hardware(2, 1.0, new DiskRates(125_000_000, 62_500_000), TUNNELLED.store());

        assertThat(Limit.ofRestore(List.of(slow, TUNNELLED, TUNNELLED), SHARD).resource())
                .isEqualTo(Resource.STORE);
        assertThat(Limit.ofRestore(List.of(slow, TUNNELLED, slow), SHARD))
                .isEqualTo(new Limit(124.8, Resource.DISK, "a disk of 125.0 MB/s"));
        assertThat(Limit.ofRestore(List.of(slow, TUNNELLED), SHARD).resource()).isEqualTo(Resource.DISK);
    }

    @Test
    void aGroupSharesTheCodecsOfARestoreButNotOfABackup() {
        Hardware member = Hardware.unmeasured(2);

        assertThat(Limit.ofRestore(Collections.nCopies(3, member), SHARD).seconds())
                .isBetween(17.2, 17.4);
        assertThat(Limit.ofBackup(member, SHARD).seconds()).isBetween(51.8, 52.0);
        assertThat(Limit.ofBackup(new Hardware(2, 0.5, null, null), SHARD).seconds())
                .isBetween(103.6, 104.0);
    }
}
