package cutline.sim;

import static cutline.sim.SimulationTest.CORES;
import static cutline.sim.SimulationTest.failures;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the simulation notices a broken promise. To try some mutants: {@code -Dsim.mutants=REGEX}. */
class MutantsTest {
    private static final String MUTANTS = System.getProperty("sim.mutants", ".*");
    private static final int SEEDS_TO_CATCH_A_MUTANT = 2000;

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
}
