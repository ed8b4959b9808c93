package cutline.sim;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Parallel;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The seeds are the same on every machine, except in the soak test. To replay a seed: {@code -Dsim.first=SEED
 * -Dsim.seeds=8}.
 */
class SimulationTest {
    private static final long FIRST = Long.getLong("sim.first", 0);
    static final int CORES =
            Integer.getInteger("sim.cores", Runtime.getRuntime().availableProcessors());
    private static final long SEEDS = Long.getLong("sim.seeds", 2048);
    private static final int SEEDS_BESIDE_A_LAG = 32;
    private static final long FRESH_SEEDS = Long.getLong("sim.fresh", 4096);

    static {
        // They would warn of every injected fault.
        List.of("cutline.agent.ControlReader", "cutline.restore.files.member")
                .forEach(logger -> System.setProperty("org.slf4j.simpleLogger.log." + logger, "error"));
    }

    @Test
    void aBucketThatGoesBackJustBeforeASweepLosesNoTime() {
        assertThat(failures(new HistorySimulation.PutBackBeforeASweep(), 0, 32)).isEmpty();
    }

    @Test
    void everySeedKeepsThePromises() {
        assertThat(failures(new Simulation.Seeds(), FIRST, FIRST + SEEDS)).isEmpty();
    }

    @Test
    void aCutOffAgentFailsNoBackupOfAGroupThatOnlyLags() {
        new Simulation.Seeds().accept(1234);
        assertThat(failures(new Simulation.CutOffBesideALag(), FIRST, FIRST + SEEDS_BESIDE_A_LAG))
                .isEmpty();
    }

    @Test
    void everySeedWithAnAbandonedBackupKeepsThem() {
        assertThat(failures(new Simulation.Abandoning(), FIRST, FIRST + SEEDS / 8))
                .isEmpty();
    }

    @Test
    void everySeedWithSlowSealsKeepsThem() {
        assertThat(failures(new Simulation.SlowSeals(), FIRST, FIRST + SEEDS / 8))
                .isEmpty();
    }

    @Test
    void everySeedOfRestoresKeepsThem() {
        assertThat(failures(new RestoreSimulation.Seeds(), FIRST, FIRST + SEEDS))
                .isEmpty();
    }

    @Test
    void everySeedOfRewindsAmongClientsKeepsThem() {
        assertThat(failures(new RestoreSimulation.AmongClients(), FIRST, FIRST + SEEDS / 4))
                .isEmpty();
    }

    @Test
    void everySeedOfPartialRestoresAmongFitfulClientsKeepsThem() {
        assertThat(failures(new RestoreSimulation.AmongFitfulClients(), FIRST, FIRST + SEEDS / 8))
                .isEmpty();
    }

    @Test
    void everySeedOfCopiesOldDisksAndWrongClocksKeepsThem() {
        assertThat(failures(new HistorySimulation.Seeds(), FIRST, FIRST + SEEDS / 2))
                .isEmpty();
    }

    @Test
    void everySeedOfMovesKeepsThem() {
        LongStream.of(700870, 801092).forEach(new MoveSimulation.Seeds());
        assertThat(failures(new MoveSimulation.Seeds(), FIRST, FIRST + SEEDS / 8))
                .isEmpty();
    }

    @Test
    void everySeedOfRestoresByFilesKeepsThem() {
        assertThat(failures(new FilesSimulation.Seeds(), FIRST, FIRST + SEEDS / 2))
                .isEmpty();
    }

    @Test
    void everySeedOfShardedRestoresByFilesKeepsThem() {
        assertThat(failures(new ShardedFilesSimulation.Seeds(), FIRST, FIRST + SEEDS / 32))
                .isEmpty();
    }

    @Test
    void noWriteToStagingSlipsBetweenTwoSearches() {
        assertThat(failures(new ShardedFilesSimulation.WritesAtTheHandOver(), FIRST, FIRST + SEEDS_BESIDE_A_LAG))
                .isEmpty();
    }

    @Test
    void everySeedOfStandbysKeepsThem() {
        assertThat(failures(new StandbySimulation.Seeds(), FIRST, FIRST + SEEDS / 16))
                .isEmpty();
    }

    @Test
    void oneVerifiedMemberWaitsForTwoThatHaveStalled() {
        assertThat(failures(new FilesSimulation.TwoBuildsStandStill(), FIRST, FIRST + SEEDS_BESIDE_A_LAG))
                .isEmpty();
    }

    @Test
    void aMemberThatMissedACancelledRestoreFollowsWithoutASync() {
        assertThat(failures(new FilesSimulation.EndsAtTheArm(), FIRST, FIRST + SEEDS_BESIDE_A_LAG))
                .isEmpty();
    }

    @Test
    void soDoesOneThatMissedARestoreWhoseTripwireWasDropped() {
        assertThat(failures(new FilesSimulation.LosesTheTripwire(), FIRST, FIRST + SEEDS_BESIDE_A_LAG))
                .isEmpty();
    }

    @Test
    void soDoesOneWhoseArmMetADropThatWasRolledBack() {
        assertThat(failures(new FilesSimulation.MissesTheTripwire(), FIRST, FIRST + SEEDS_BESIDE_A_LAG))
                .isEmpty();
    }

    @Test
    void theArmStopsNoMemberThatHasJoinedWithoutAnAgent() {
        assertThat(seedsThatShow(FilesSimulation::stopsAMemberWithoutLeave)).isEmpty();
    }

    @Test
    void aLateMemberServesNothingUntilItHasPassedTheSwitch() {
        assertThat(seedsThatShow(FilesSimulation::servesDiscardedData)).isEmpty();
    }

    @Test
    void aMemberThatMissedTwoRestoresFollowsWithoutASync() {
        assertThat(seedsThatShow(FilesSimulation::syncsAfterTwoMissedRestores)).isEmpty();
    }

    @Test
    void aLateMemberThatFallsOffTheOplogAsItTakesItsFilesIsSyncedAfresh() {
        assertThat(seedsThatShow(seed -> !FilesSimulation.isSyncedAfterFallingOff(seed)))
                .isEmpty();
    }

    @Test
    @ExpectedFailure("A late member of a config shard needs a primary")
    void aLateMemberGivesItsConfigShardAMajorityAgain() {
        assertThat(seedsThatShow(FilesSimulation::lateMemberWaitsForAPrimary)).isEmpty();
    }

    @Test
    void aMemberWithAnOldDiskIsSyncedAfreshBeforeItGetsToTheRestore() {
        assertThat(seedsThatShow(FilesSimulation::goesOnServingFromAnOldDisk)).isEmpty();
    }

    @Test
    void aMemberWithAnOldDiskIsNoSecondaryWhileItWaitsForThat() {
        assertThat(seedsThatShow(FilesSimulation::passesForHealthyWhileNeeded)).isEmpty();
    }

    @Test
    void andALaterAgentSyncsIt() {
        assertThat(seedsThatShow(FilesSimulation::isLeftInMaintenance)).isEmpty();
    }

    @Test
    void norIsItStoppedIfAPeerIsLostAfterItsAgentHasDecided() {
        assertThat(seedsThatShow(FilesSimulation::isStoppedThoughNeeded)).isEmpty();
    }

    @Test
    @ExpectedFailure("A member with a disk from before a restore by files shows as a secondary, and then exits")
    void aMemberWithAnOldDiskStaysUpOnceItIsASecondary() {
        assertThat(seedsThatShow(FilesSimulation::exitsAfterServingFromAnOldDisk))
                .isEmpty();
    }

    private static long[] seedsThatShow(LongPredicate bug) {
        return Given.value(() -> LongStream.range(0, 16).filter(bug).toArray());
    }

    @Test
    void whatIsDeletedJustAfterTheBucketHasGoneBackCostsNoTime() {
        new HistorySimulation.Seeds().accept(584973010138L);
        new HistorySimulation.Seeds().accept(584973010313L);
        new HistorySimulation.Seeds().accept(731200452706L);
    }

    @Test
    void aGroupRecoversFromABadBlockBesideAMemberThatMissedTheRestore() {
        assertThat(LongStream.range(0, 32)
                        .filter(FilesSimulation::needsAStartAfterABadBlock)
                        .toArray())
                .as("the seeds in which the group had lost its majority")
                .isNotEmpty();
    }

    @Test
    void aStandbyGoesOnOnceItsFaultsHaveEnded() {
        new StandbySimulation.Seeds().accept(473199450810L);
    }

    @Test
    void aPromotionReportsOnlyItsOwnSuccess() {
        new StandbySimulation.Seeds().accept(473199450727L);
        new StandbySimulation.Seeds().accept(473199450657L);
    }

    /** Pin a seed that fails here in a test of its own, which then runs with every change. To try one kind: {@code -Dsim.only=Standby}. */
    @Tag("soak")
    @ParameterizedTest
    @MethodSource("simulations")
    void seedsThatHaveNotBeenTriedKeepThem(LongConsumer seeds) {
        long first = new SecureRandom().nextLong(1L << 40);
        System.out.println(FRESH_SEEDS + " fresh seeds of " + seeds.getClass().getName() + ", from " + first);
        assertThat(failures(seeds, first, first + FRESH_SEEDS)).isEmpty();
    }

    static Stream<LongConsumer> simulations() {
        return Stream.of(
                        new Simulation.Seeds(),
                        new Simulation.SlowSeals(),
                        new Simulation.Abandoning(),
                        new RestoreSimulation.Seeds(),
                        new RestoreSimulation.AmongClients(),
                        new RestoreSimulation.AmongFitfulClients(),
                        new HistorySimulation.Seeds(),
                        new MoveSimulation.Seeds(),
                        new StandbySimulation.Seeds(),
                        new FilesSimulation.Seeds())
                .filter(seeds -> seeds.getClass().getName().contains(System.getProperty("sim.only", "")));
    }

    static List<AssertionError> failures(LongConsumer seeds, long from, long until) {
        return Parallel.map(CORES, LongStream.range(from, until).boxed().toList(), seed -> failure(seeds, seed))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private static Optional<AssertionError> failure(LongConsumer seeds, long seed) {
        try {
            seeds.accept(seed);
            return Optional.empty();
        } catch (AssertionError broken) {
            return Optional.of(broken);
        }
    }
}
