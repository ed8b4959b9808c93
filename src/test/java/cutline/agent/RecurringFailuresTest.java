package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Clock;
import cutline.base.Failure;
import cutline.control.ManualClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.Level;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class RecurringFailuresTest {
    @Test
    void aTaskThatKeepsFailingIsReportedUntilItWorks() {
        Clock clock = new ManualClock();
        RecurringFailures lapses = new RecurringFailures(clock);
        lapses.attempt("tick", () -> {
            throw new IllegalStateException("the store is down");
        });
        assertThat(lapses.lasting()).isEmpty();
        clock.sleep(Duration.ofSeconds(15));
        assertThat(lapses.lasting()).containsExactly("cannot tick: the store is down");
        lapses.attempt("tick", () -> {});
        assertThat(lapses.lasting()).isEmpty();
    }

    @Test
    void aTaskThatSkipsItsWorkBetweenFailuresIsLoggedOnce() {
        Clock clock = new ManualClock();
        Queue<SubstituteLoggingEvent> log = new ArrayDeque<>();
        RecurringFailures lapses =
                new RecurringFailures(clock, new EventRecordingLogger(new SubstituteLogger("", log, false), log));
        for (int round = 0; round < 10; round++) {
            lapses.attempt("tick", () -> {
                throw new Failure("the store is down");
            });
            clock.sleep(Duration.ofSeconds(20));
            lapses.attempt("tick", () -> {});
        }
        assertThat(log).extracting(SubstituteLoggingEvent::getLevel).containsExactly(Level.WARN);

        clock.sleep(Duration.ofSeconds(40));
        lapses.attempt("tick", () -> {});
        lapses.attempt("tick", () -> {});
        assertThat(log).extracting(SubstituteLoggingEvent::getLevel).containsExactly(Level.WARN, Level.INFO);
    }

    @Test
    void workThatWasCancelledElsewhereIsAFailureAndDoesNotEndTheCaller() {
        Clock clock = new ManualClock();
        RecurringFailures lapses = new RecurringFailures(clock);

        lapses.attempt("tick", () -> {
            throw new CancellationException("the reader was closed");
        });

        assertThat(Thread.interrupted()).isFalse();
        clock.sleep(Duration.ofSeconds(15));
        assertThat(lapses.lasting()).containsExactly("cannot tick: the reader was closed");
    }
}
