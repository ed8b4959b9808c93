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

class JobAttemptTest {
    private static final Group GROUP = new Group("1", "one", "one", Group.Role.SHARD);
    private static final Duration BETWEEN_ATTEMPTS = Duration.ofSeconds(10);

    private final Clock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final List<Failure> failures = new ArrayList<>();

    @Test
    void aLastingErrorEndsTheOperationWithItsCauseInTheStatedTime() {
        attempt("op", 13, heldLease -> {
            heldLease.report(100, 200);
            throw new NoClassDefFoundError("zstd");
        });

        assertThat(failures).singleElement().isInstanceOf(NoProgress.class);
        assertThat(failures.getFirst()).hasMessageContaining("12 attempts").hasMessageContaining("zstd");
    }

    @Test
    void attemptsThatGetFurtherAreNeverTooMany() {
        AtomicLong done = new AtomicLong();
        attempt("copy", 50, heldLease -> {
            heldLease.report(done.addAndGet(100), Long.MAX_VALUE);
            throw new IllegalStateException("passing");
        });
        attempt("lead", 50, heldLease -> {
            heldLease.advanced();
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
        HeldLease heldLease = claim("op");
        heldLease.watched(() -> {
            Parallel.forEach(
                    1,
                    List.of(heldLease),
                    other -> other.watched(() -> {
                        other.pause(Duration.ofMinutes(10));
                        return true;
                    }));
            assertThat(heldLease.watchdog().silenceOfJob()).isZero();
            assertThat(heldLease.watchdog().longestSilenceOfATask()).isEqualTo(Duration.ofMinutes(10));

            Parallel.forEach(1, List.of(heldLease), HeldLease::progressed);
            assertThat(heldLease.watchdog().longestSilenceOfATask())
                    .as("once its own helper has worked")
                    .isZero();
            return true;
        });
    }

    private void attempt(String name, int times, Job work) {
        Job job = new Job() {
            @Override
            public void run(HeldLease heldLease) {
                work.run(heldLease);
            }

            @Override
            public void fail(HeldLease heldLease, Failure failure) {
                failures.add(failure);
            }
        };
        for (int i = 0; i < times; i++) {
            new JobAttempt(job, claim(name)).run();
            clock.sleep(BETWEEN_ATTEMPTS);
        }
    }

    private HeldLease claim(String name) {
        return new HeldLease(
                control,
                clock,
                control.leases().claim(name, GROUP, "host", "run").orElseThrow());
    }
}
