package cutline.agent;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.ConnectionString;
import cutline.base.Clock;
import cutline.base.SystemClock;
import cutline.mongo.Connector;
import cutline.mongo.Member;
import cutline.rebuild.seed.SeedLoop;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;

/** Runs the agent's {@link SeedLoop}, beside whatever else it does: its member may lose its disk while the agent lives. */
public final class SeedLoopThread implements AutoCloseable {
    private static final Duration AFTER_ERROR = Duration.ofSeconds(1);
    private static final Duration TIME_TO_END = Duration.ofSeconds(5);

    private final Clock clock = new SystemClock();
    private final Connector connector;
    private final SeedLoop loop;
    private final Thread thread = Thread.ofPlatform().daemon().name("rebuild").unstarted(this::run);

    /** It closes {@code toMember}, whose one address is the member's. */
    public SeedLoopThread(Agent agent, ConnectionString cluster, Connector toMember) {
        this.connector = toMember;
        Agent.Setup own = agent.setup();
        String address = toMember.hosts().getFirst();
        this.loop = new SeedLoop(
                new SeedLoop.Setup(
                        cluster,
                        new Member(toMember, address, address),
                        own.supervision(),
                        own.sharing(),
                        own.version(),
                        new StateFolder(own.stateDir()).seedNotes(address),
                        own.recorder(),
                        () -> agent.state().map(AgentState::member).isPresent()),
                clock);
        thread.start();
    }

    private void run() {
        RecurringFailures lapses = new RecurringFailures(clock);
        try (loop;
                connector) {
            while (true) {
                AtomicReference<Duration> pause = new AtomicReference<>(AFTER_ERROR);
                lapses.attempt("look for a rebuild", () -> pause.set(loop.step()));
                clock.sleep(Objects.requireNonNull(pause.get()));
            }
        } catch (CancellationException _) {
            // The agent is stopping.
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread, TIME_TO_END);
    }
}
