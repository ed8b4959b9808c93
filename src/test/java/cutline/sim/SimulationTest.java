package cutline.sim;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Parallel;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** To replay one seed: {@code -Dsim.first=SEED -Dsim.seeds=1}. To try some mutants: {@code -Dsim.mutants=REGEX}. */
class SimulationTest {
    private static final long FIRST = Long.getLong("sim.first", 0);
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final long SEEDS = Long.getLong("sim.seeds", 64L * CORES);
    private static final String MUTANTS = System.getProperty("sim.mutants", ".*");
    private static final int NEW_SEEDS = 16;
    private static final int SEEDS_TO_CATCH_A_MUTANT = 2000;

    static {
        // They would warn of every injected fault.
        List.of("cutline.agent.ControlReader", "cutline.restore.files.member")
                .forEach(logger -> System.setProperty("org.slf4j.simpleLogger.log." + logger, "error"));
    }

    @Test
    void everySeedKeepsThePromises() {
        assertThat(failures(new Simulation.Seeds(), FIRST, FIRST + SEEDS)).isEmpty();
    }

    @Test
    void aCutOffAgentFailsNoBackupOfAGroupThatOnlyLags() {
        new Simulation.Seeds().accept(1234);
        assertThat(failures(new Simulation.CutOffBesideALag(), FIRST, FIRST + CORES))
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
    void everySeedOfCopiesOldDisksAndWrongClocksKeepsThem() {
        assertThat(failures(new HistorySimulation.Seeds(), FIRST, FIRST + SEEDS / 2))
                .isEmpty();
    }

    @Test
    void everySeedOfRestoresByFilesKeepsThem() {
        assertThat(failures(new FilesSimulation.Seeds(), FIRST, FIRST + SEEDS / 2))
                .isEmpty();
    }

    @Test
    void seedsThatHaveNotBeenTriedKeepThem() {
        long first = new SecureRandom().nextLong(1L << 40);
        System.out.println("New seeds: -Dsim.first=" + first + " -Dsim.seeds=" + 2 * NEW_SEEDS);
        for (LongConsumer seeds : List.of(
                new Simulation.Seeds(),
                new RestoreSimulation.Seeds(),
                new HistorySimulation.Seeds(),
                new FilesSimulation.Seeds())) {
            assertThat(failures(seeds, first, first + NEW_SEEDS)).isEmpty();
        }
    }

    @ParameterizedTest
    @MethodSource("mutants")
    void aMissingSafeguardBreaksOne(Mutant mutant, @TempDir Path folder) throws Exception {
        try (URLClassLoader loader = mutant.load(folder)) {
            LongConsumer seeds = (LongConsumer)
                    loader.loadClass(mutant.seeds().getName()).getConstructor().newInstance();
            List<AssertionError> found = List.of();
            for (long first = 0; found.isEmpty() && first < SEEDS_TO_CATCH_A_MUTANT; first += CORES) {
                found = failures(seeds, first, first + CORES);
            }
            assertThat(found).isNotEmpty();
            assertThat(found.getFirst().getCause().getClass().getSimpleName()).isEqualTo("Violation");
            System.out.println(mutant + " is caught by " + found.getFirst().getMessage());
        }
    }

    static Stream<Mutant> mutants() {
        return Stream.of(Mutant.values()).filter(mutant -> mutant.name().matches(MUTANTS));
    }

    private static List<AssertionError> failures(LongConsumer seeds, long from, long until) {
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
