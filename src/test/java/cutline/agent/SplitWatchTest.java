package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.MongoException;
import cutline.kit.ExpectedFailure;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The agent stands beside member a of three. */
class SplitWatchTest {
    private final Map<String, SplitWatch.Config> running = new ConcurrentHashMap<>();
    private final SplitWatch watch = newWatch();

    @BeforeEach
    void start() {
        configure(false, "a", "b", "c");
        assertThat(watch.look()).isEmpty();
    }

    @Test
    void aMemberThatIsForcedOutOfALiveGroupIsACopyUntilItRejoins() {
        configure(false, "b", "c");
        configure(true, "a");
        assertThatThrownBy(watch::requireWhole).hasMessageContaining("split off from the group at b, c");

        running.clear();
        configure(false, "a", "d");
        assertThat(watch.look()).isPresent();

        configure(false, "a", "b", "c");
        assertThat(watch.look()).isEmpty();
    }

    @Test
    void soItIsToAnAgentThatStartsAfterwards() {
        configure(false, "b", "c");
        configure(true, "a");

        assertThat(newWatch().lookAmong(() -> Set.of("a", "b", "c"))).isPresent();
    }

    @Test
    void theGroupThatACopyHasLeftIsNoCopy() {
        configure(false, "a", "b");
        configure(true, "c");

        assertThat(watch.look()).isEmpty();
    }

    @Test
    void norIsTheSurvivorOfADisaster() {
        running.remove("b");
        configure(true, "a");

        assertThat(watch.look()).isEmpty();
    }

    @Test
    @ExpectedFailure("A copied shard is taken for the original once the original's members no longer answer")
    void aCopyIsKnownThoughItsOriginalIsCutOff() {
        running.keySet().removeAll(Set.of("b", "c"));
        configure(true, "a");

        assertThat(watch.look()).isPresent();
    }

    private SplitWatch newWatch() {
        return new SplitWatch(
                "a", host -> Optional.ofNullable(running.get(host)).orElseThrow(() -> new MongoException("no answer")));
    }

    private void configure(boolean forced, String... hosts) {
        for (String host : hosts) {
            running.put(host, new SplitWatch.Config("id", Set.of(hosts), forced));
        }
    }
}
