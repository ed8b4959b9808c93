package cutline.sim;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.kit.ChangedSource;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeepSimulationTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void keepsExactlyTheChosenBackupsAndNoLogBetweenThem(long seed) {
        new KeepSimulation.Seeds().accept(seed);
    }

    /** The run that each mutant must fail. */
    @Test
    void alsoWhenOnlyTheLeaderCanKeepARemovedShard() {
        new KeepSimulation.LeftToTheLeader().accept(1);
    }

    @ParameterizedTest
    @MethodSource("mutants")
    void aMissingSafeguardIsNoticed(ChangedSource mutant, @TempDir Path folder) throws Exception {
        try (URLClassLoader loader = Mutant.load(List.of(mutant), folder)) {
            LongConsumer seeds = (LongConsumer) loader.loadClass(KeepSimulation.LeftToTheLeader.class.getName())
                    .getConstructor()
                    .newInstance();

            assertThatThrownBy(() -> seeds.accept(1))
                    .matches(thrown -> thrown instanceof AssertionError
                            || Set.of("MissingObject", "Refused")
                                    .contains(thrown.getClass().getSimpleName()));
        }
    }

    static Stream<ChangedSource> mutants() {
        return Stream.of(
                new ChangedSource("retention/ExpiryRule.java", "Keeping::floor", "Keeping::nextFloor"),
                new ChangedSource(
                        "retention/Keeping.java", "bases.size() == backup.groups().size()", "!bases.isEmpty()"),
                new ChangedSource("retention/Keeping.java", "&& !isPinned(backup)", ""),
                new ChangedSource("retention/Keeping.java", "|| !canKeep(outcome, time)", ""),
                new ChangedSource(
                        "retention/Sweep.java",
                        "list.get().backup(chain.substring(folders.length())).isEmpty()",
                        "true"),
                new ChangedSource("retention/Sweep.java", "&& !isNoLongerKept(chain, list)", ""),
                new ChangedSource("archive/KeptList.java", "now.isBefore(shortening.from())", "false"),
                new ChangedSource("archive/Withdrawals.java", "view::spoilsKeptBackup", "_ -> false"),
                new ChangedSource("compaction/KeptBaseWriter.java", "|| !today.contains(each)", ""));
    }
}
