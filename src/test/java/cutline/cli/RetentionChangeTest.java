package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.compaction.ModelGroup;
import cutline.control.Settings;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cluster moves to a copy that holds 20 hours. */
class RetentionChangeTest {
    private static final StoreAddress FIRST = new StoreAddress("backups", "first", "http://127.0.0.1:1");
    private static final Duration WEEK = Duration.ofDays(7);
    private static final Duration HOUR = Duration.ofHours(1);

    private final Archive copy = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(copy, ModelGroup.PLAIN, new Random(1), 10);
    private final Settings saved = new Settings(FIRST, null, WEEK, true, null);

    @BeforeEach
    void backUp() {
        group.done("first", group.copy("first", 1));
        group.advance(20 * 3600, 1);
    }

    @Test
    void aShorterRetentionAsksAndWaitsAsWithoutAMove() {
        RetentionChange change = move(saved, HOUR);

        assertThat(change.needsConsent()).isTrue();
        assertThat(change.applyTo(saved).retain()).isEqualTo(WEEK);
    }

    @Test
    void oneThatWasAgreedEarlierKeepsItsDate() {
        Settings shortening = saved.retaining(
                WEEK, new Settings.Shortening(HOUR, group.now().instant().plus(HOUR)));

        RetentionChange change = move(shortening, HOUR);

        assertThat(change.needsConsent()).isFalse();
        assertThat(change.applyTo(shortening)).isEqualTo(shortening);
    }

    private RetentionChange move(Settings from, Duration wanted) {
        return RetentionChange.of(
                copy.view(), Optional.of(from), false, wanted, group.now().instant());
    }
}
