package cutline.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.SystemClock;
import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.OldestRelease;
import cutline.control.Sealing;
import cutline.control.Silence;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The agents get a turn whenever the command sleeps. */
final class ErrandsTest {
    private static final ErrandKind<Count, Count> DOUBLING = new ErrandKind<>("doubling", Count.class, Count.class);
    private static final List<Count> QUESTIONS = List.of(new Count(1), new Count(2), new Count(3));
    private static final List<Count> ANSWERS = List.of(new Count(2), new Count(4), new Count(6));

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final Sealing.Keyset key = Sealing.Keyset.newPrivate();
    private final Sealing sealing = new Sealing(key::publicPart, () -> key);

    public record Count(int value) {}

    @Test
    void eachGroupAnswersOneShareAndNoRowIsLeft() {
        List<ErrandRunner> agents = Stream.of("a", "b", "c")
                .map(name -> agent(name, ErrandsTest::twice))
                .toList();

        assertThat(ask(() -> agents.forEach(agent -> agent.look(true)))).isEqualTo(new Errands.Answers<>(ANSWERS, 3));
        assertThat(control.table().list(List.of("errand"))).isEmpty();
    }

    @Test
    void theCommandDoesTheSharesOfAnAgentThatFailsAndOfOneThatDies() {
        ErrandRunner well = agent("a", ErrandsTest::twice);
        ErrandRunner failing = agent("b", (_, _) -> {
            throw new Failure("no credentials");
        });
        Iterator<ErrandRunner> dying = List.of(agent("c", ErrandsTest::twice)).iterator();

        assertThat(ask(() -> {
                    well.look(true);
                    failing.look(true);
                    dying.forEachRemaining(agent -> agent.look(true));
                }))
                .isEqualTo(new Errands.Answers<>(ANSWERS, 1));
    }

    @Test
    void theCommandDoesEveryShareBesideAnAgentThatIsTooOld() {
        Stream.of("a", "b", "c").forEach(name -> agent(name, ErrandsTest::twice));
        Group group = new Group("a", "a", "a", Group.Role.SHARD);
        control.agents().put("old", new AgentInfo("old", group, "SECONDARY", Duration.ZERO, "0.1.0", null));

        assertThat(new Errands<>(control, sealing, clock, DOUBLING).shares(100)).isOne();
    }

    @Test
    void anAgentStopsOnceItsCommandHasGone() throws InterruptedException {
        CountDownLatch begun = new CountDownLatch(3);
        CountDownLatch stopped = new CountDownLatch(3);
        List<ErrandRunner> agents = Stream.of("a", "b", "c")
                .map(name -> agent(name, (asked, _) -> {
                    begun.countDown();
                    try {
                        new SystemClock().sleep(Duration.ofHours(1));
                    } finally {
                        stopped.countDown();
                    }
                    return asked;
                }))
                .toList();
        Runnable turn = () -> agents.forEach(agent -> agent.look(true));
        assertThatThrownBy(() -> ask(() -> {
                    turn.run();
                    throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);
        assertThat(begun.await(2, TimeUnit.MINUTES)).isTrue();

        clock.sleep(Duration.ofMinutes(1));
        turn.run();
        turn.run();

        assertThat(stopped.await(2, TimeUnit.MINUTES)).isTrue();
        assertThat(control.table().list(List.of("errand/"))).isEmpty();
    }

    private static Count twice(Count asked, LongConsumer advanced) {
        advanced.accept(1);
        return new Count(2 * asked.value());
    }

    private ErrandRunner agent(String name, BiFunction<Count, LongConsumer, Count> work) {
        Group group = new Group(name, name, name, Group.Role.SHARD);
        AgentInfo.Abilities abilities =
                new AgentInfo.Abilities(OldestRelease.FEATURES, null, null, null, List.of(), 0, null, null);
        control.agents().put(name, new AgentInfo(name, group, "PRIMARY", Duration.ZERO, "1", abilities));
        return new ErrandRunner(control, group, name, () -> sealing, Map.ofEntries(DOUBLING.doneBy(work)));
    }

    private Errands.Answers<Count> ask(Runnable agentsTurn) {
        Clock yielding = new Clock() {
            @Override
            public Instant now() {
                return clock.now();
            }

            @Override
            public Duration uptime() {
                return clock.uptime();
            }

            @Override
            public void sleep(Duration duration) {
                clock.sleep(duration);
                agentsTurn.run();
            }
        };
        Errands<Count, Count> errands = new Errands<>(control, sealing, yielding, DOUBLING);
        assertThat(errands.shares(100)).isEqualTo(3);
        return errands.run(QUESTIONS, _ -> {}, ErrandsTest::twice);
    }
}
