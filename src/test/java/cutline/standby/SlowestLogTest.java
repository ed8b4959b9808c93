package cutline.standby;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.control.ManualClock;
import cutline.store.Fixture;
import cutline.store.MemoryStore;
import cutline.store.RememberingStore;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowestLogTest {
    private final Fixture fixture = Fixture.named("0.2.1-filled");
    private final MemoryStore objects = fixture.objects();
    private final Archive archive = new Archive(new RememberingStore(fixture.open(objects)));
    private final ManualClock clock = new ManualClock();
    private final ArchiveView view = archive.view();
    private final SlowestLog slowest = SlowestLog.in(view, view.ledger().groups(), clock);

    @Test
    void oneRequestShowsThatTheWindowHasNotGrown() {
        objects.resetCounts();

        assertThat(slowest.callsForNewView()).isFalse();

        assertThat(objects.requests()).isEqualTo(1);
        assertThat(view.groups())
                .hasSizeGreaterThan(1)
                .noneMatch(group ->
                        group.log().settled().isBefore(slowest.group().log().settled()));
    }

    @Test
    void aNewLinkCallsForAView() {
        archive.log(slowest.group().group().id()).close();

        assertThat(slowest.callsForNewView()).isTrue();
    }

    @Test
    void soDoesTime() {
        clock.sleep(Duration.ofSeconds(5));

        assertThat(slowest.callsForNewView()).isTrue();
    }
}
