package cutline.job;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TurnTest {
    private static final Group GROUP = new Group("1", "one", "one", Group.Role.SHARD);
    private static final Duration BETWEEN_ATTEMPTS = Duration.ofSeconds(10);

    private final Clock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final List<Failure> failures = new ArrayList<>();

    @Test
    void aLastingErrorEndsTheOperationWithItsCauseInTheStatedTime() {
        attempt("op", 13, hold -> {
            hold.report(100, 200);
            throw new NoClassDefFoundError("zstd");
        });

        assertThat(failures).singleElement().isInstanceOf(NoProgress.class);
        assertThat(failures.getFirst()).hasMessageContaining("12 attempts").hasMessageContaining("zstd");
    }

    @Test
    void attemptsThatGetFurtherAreNeverTooMany() {
        AtomicLong done = new AtomicLong();
        attempt("copy", 50, hold -> {
            hold.report(done.addAndGet(100), Long.MAX_VALUE);
            throw new IllegalStateException("passing");
        });
        attempt("lead", 50, hold -> {
            hold.advanced();
            throw new IllegalStateException("passing");
        });

        assertThat(failures).isEmpty();
    }

    @Test
    void holdersThatDieCountToo() {
        for (int i = 0; i < 13; i++) {
            claim("op");
            clock.sleep(BETWEEN_ATTEMPTS);
        }
        attempt("op", 1, _ -> {});

        assertThat(failures).singleElement().asString().contains("died or lost contact");
    }

    @Test
    void aStandingJobIsShownAndTriedForEver() {
        attempt(Lease.LOG, 50, _ -> {
            throw new IllegalStateException("lasting");
        });

        assertThat(failures).isEmpty();
        assertThat(control.leases().get(Lease.LOG, GROUP).orElseThrow().value().keepsFailing())
                .isTrue();
    }

    @Test
    void aThreadThatWaitsDoesNotHideOneThatHangs() {
        Hold hold = claim("op");
        hold.watched(() -> {
            Parallel.forEach(
                    1,
                    List.of(hold),
                    other -> other.watched(() -> {
                        other.pause(Duration.ofMinutes(10));
                        return true;
                    }));
            assertThat(hold.watchdog().silenceOfJob()).isZero();
            assertThat(hold.watchdog().longestSilenceOfATask()).isEqualTo(Duration.ofMinutes(10));

            Parallel.forEach(1, List.of(hold), Hold::progressed);
            assertThat(hold.watchdog().longestSilenceOfATask())
                    .as("once its own helper has worked")
                    .isZero();
            return true;
        });
    }

    private void attempt(String name, int times, Job work) {
        Job job = new Job() {
            @Override
            public void run(Hold hold) {
                work.run(hold);
            }

            @Override
            public void fail(Hold hold, Failure failure) {
                failures.add(failure);
            }
        };
        for (int i = 0; i < times; i++) {
            new Turn(job, claim(name)).play();
            clock.sleep(BETWEEN_ATTEMPTS);
        }
    }

    private Hold claim(String name) {
        return new Hold(
                control,
                clock,
                control.leases().claim(name, GROUP, "host", "run").orElseThrow());
    }
}
