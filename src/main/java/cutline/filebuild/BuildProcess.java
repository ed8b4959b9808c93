package cutline.filebuild;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.base.Budget;
import cutline.base.Exits;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.filebuild.BuildMessages.Answer;
import cutline.filebuild.BuildMessages.Cards;
import cutline.filebuild.BuildMessages.End;
import cutline.filebuild.BuildMessages.Limit;
import cutline.filebuild.BuildMessages.Question;
import cutline.filebuild.BuildMessages.Report;
import cutline.filebuild.BuildMessages.Serving;
import cutline.filebuild.BuildMessages.Start;
import cutline.filebuild.peers.PeerCard;
import cutline.filebuild.peers.PeerDirectory;
import cutline.index.KeyServer;
import cutline.work.Measured;
import cutline.work.Work;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A build in a JVM of its own, so that an idle agent stays small and a build that runs out of memory does not stop the
 * log. It goes on from whatever progress its folder holds, and dies with this process.
 */
public final class BuildProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BuildProcess.class);
    /** Time for the agent's first look at its member, and less than the JVM takes to get busy. */
    private static final long FIRST_LIMIT_MILLIS = 100;

    /** Three of the build's reports have not come by then. */
    private static final Duration SERVING_FOR = Duration.ofMillis(700);

    /** A JVM that is refused a thread or memory can hang before it says anything. One that is only paused must be given time. */
    private static final Duration LONGEST_START = Duration.ofMinutes(2);

    private static final int SHOWN_CHARS = 300;
    private static final int OUT_OF_MEMORY = 3;
    private static final int KILLED = 137;

    private final Process process;
    private final Path folder;
    private final boolean fullPace;
    private final PrintWriter input;
    /** So that a build that does not read cannot hold up its agent. */
    private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());

    private final Thread listener;
    private final KeyServer keyServer;
    /** Each of the build's threads has at most one question open. */
    private final ExecutorService askers =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

    private final PeerDirectory directory;
    private final CountDownLatch ended = new CountDownLatch(1);
    private final CountDownLatch heard = new CountDownLatch(1);
    private final long madeAtNanos = System.nanoTime();
    private final Yielding yielding = new Yielding(IdleScheduling.isReversible());
    private volatile boolean hasBeenScheduledIdle;
    private volatile long servesUntilNanos = System.nanoTime();
    private volatile Report latest = new Report(BuildProgress.NONE, null, "");
    /** The start of all that was not a message, which is where a JVM says why it cannot run. */
    private volatile String said = "";
    /** Why the listener gave up on a process that may still be alive. */
    private volatile @Nullable Throwable unheard;

    private BuildProcess(Process process, Path folder, boolean fullPace, KeyServer keyServer, PeerDirectory directory) {
        this.directory = directory;
        this.keyServer = keyServer;
        this.process = process;
        this.folder = folder;
        this.fullPace = fullPace;
        this.input = new PrintWriter(process.getOutputStream(), true, StandardCharsets.UTF_8);
        this.listener = Thread.ofPlatform().daemon().unstarted(this::listen);
    }

    /** With no server to ask for keys. */
    public static BuildProcess start(BuildRequest request, BuildSettings settings, Path folder) {
        return start(request, settings, folder, KeyServer.NONE);
    }

    public static BuildProcess start(BuildRequest request, BuildSettings settings, Path folder, KeyServer keyServer) {
        return start(request, settings, folder, keyServer, PeerDirectory.NONE, new EarlyJvm());
    }

    /** Nothing else may use {@code folder}. Its parent must exist. */
    public static BuildProcess start(
            BuildRequest request,
            BuildSettings settings,
            Path folder,
            KeyServer keyServer,
            PeerDirectory directory,
            EarlyJvm early) {
        Budget machine = Budget.ofProcess();
        Budget budget = new Budget(
                settings.memoryBytes() > 0 ? settings.memoryBytes() : machine.memoryBytes(),
                settings.threads() > 0 ? settings.threads() : machine.processors());
        BuildJvm jvm = BuildJvm.sizedFor(budget, request.diskBytes());
        Optional<Process> waiting = early.takeInPlaceOf(jvm);
        LOG.info(waiting.isPresent() ? "starting its build, in a JVM that was ready" : "starting its build");
        try {
            BuildProcess build = new BuildProcess(
                    waiting.isPresent() ? waiting.get() : jvm.start(),
                    folder,
                    request.fullPace(),
                    keyServer,
                    directory);
            build.begin(new Start(request, settings, folder.toAbsolutePath().toString()));
            return build;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public ProcessHandle handle() {
        return process.toHandle();
    }

    /** Whether it has finished, and a peer in reach still lacks some of what it offers. */
    public boolean isServingPeer() {
        return System.nanoTime() - servesUntilNanos < 0;
    }

    public BuildProgress progress() {
        return latest.progress();
    }

    /**
     * Empty if the build is still at work after {@code patience}. A {@link Failure} is final. After any other exception,
     * start the build again. A finished build may still read its files for its peers, so {@link #close} it before they are moved.
     */
    public Optional<BuiltFiles> await(Duration patience) {
        return await(patience, LONGEST_START);
    }

    Optional<BuiltFiles> await(Duration patience, Duration longestStart) {
        try {
            long leftToStart = madeAtNanos + longestStart.toNanos() - System.nanoTime();
            // One that yields to clients may rightly get no processor for that long.
            if (leftToStart < patience.toNanos()
                    && !heard.await(leftToStart, TimeUnit.NANOSECONDS)
                    && !hasBeenScheduledIdle) {
                throw new IllegalStateException(withItsWords("its process did not start in " + Units.span(longestStart)
                        + ", as when the machine or container is short of memory or threads"));
            }
            if (!ended.await(patience.toNanos(), TimeUnit.NANOSECONDS)) {
                return Optional.empty();
            }
            Report last = latest;
            return switch (last.end()) {
                case DONE -> Optional.of(BuiltFiles.read(folder).orElseThrow());
                case REFUSED -> throw new Refused(last.reason());
                case FAILED -> throw new Failure(last.reason());
                case DUPLICATE -> throw new DuplicateInIndex(last.reason());
                case INTERRUPTED -> throw new IllegalStateException("it met " + last.reason());
                case null ->
                    throw new IllegalStateException(withItsWords(
                            unheard == null
                                    ? causeOfDeath(process.waitFor())
                                    : "listening to its process met " + unheard));
            };
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }

    /**
     * Given the member's {@code serverStatus} about once a second, the build slows down while the member has clients,
     * unless it was asked for at full pace.
     *
     * @param clientShare of the member's latest writes. It is asked only if they are many
     */
    public void observe(BsonDocument serverStatus, DoubleSupplier clientShare) {
        if (!fullPace) {
            yielding.observe(serverStatus, clientShare);
        }
    }

    /** Kills the process, and waits until it can write no more. The saved progress stays. */
    @Override
    public void close() {
        sender.shutdownNow();
        if (hasBeenScheduledIdle && process.isAlive()) {
            // Dying takes processor time too.
            IdleScheduling.set(process.toHandle(), false);
        }
        process.toHandle().destroyForcibly();
        Uninterruptibles.joinUninterruptibly(listener);
        Exits.of(process).join();
        input.close();
    }

    private static String causeOfDeath(int status) {
        return switch (status) {
            case OUT_OF_MEMORY -> "its process died for lack of memory";
            case KILLED -> "its process died of SIGKILL, as when the machine or container is short of memory";
            default -> "its process died with status " + status;
        };
    }

    private String withItsWords(String cause) {
        return said.isEmpty() ? cause : cause + ", and said:" + said;
    }

    private void begin(Start start) {
        try {
            listener.start();
            sender.execute(() -> input.println(BuildMessages.toLine(start)));
        } catch (OutOfMemoryError noThread) {
            process.destroyForcibly();
            throw noThread;
        }
        long every = Yielding.DECIDES_EVERY.toMillis();
        Future<?> _ = sender.scheduleWithFixedDelay(this::limit, FIRST_LIMIT_MILLIS, every, TimeUnit.MILLISECONDS);
    }

    private void limit() {
        process.info()
                .totalCpuDuration()
                .filter(_ -> process.isAlive())
                .map(yielding::decide)
                .ifPresent(decision -> {
                    if (hasBeenScheduledIdle || decision.isScheduledIdle()) {
                        hasBeenScheduledIdle = true;
                        IdleScheduling.set(process.toHandle(), decision.isScheduledIdle());
                    }
                    input.println(BuildMessages.toLine(new Limit(decision.share())));
                });
    }

    private void answer(String line) {
        try {
            Question question = BuildMessages.fromLine(line, Question.class).orElseThrow();
            input.println(BuildMessages.toLine(Answer.to(question, keyServer.aggregate(question.decoded()))));
        } catch (RuntimeException e) {
            // It would wait for ever. Its agent starts it again.
            if (process.isAlive()) {
                LOG.warn(
                        "could not ask a server for the build's keys: {}",
                        e.getClass().getSimpleName());
                process.toHandle().destroyForcibly();
            }
        }
    }

    private void introduce(PeerCard own) {
        askers.execute(
                new CardExchange(directory, own, cards -> input.println(BuildMessages.toLine(new Cards(cards)))));
    }

    private void listen() {
        try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
            for (String line = output.readLine(); line != null; line = output.readLine()) {
                Optional<Report> report = BuildMessages.fromLine(line, Report.class);
                if (BuildMessages.holds(line, Question.class)) {
                    String question = line;
                    askers.execute(() -> answer(question));
                } else if (BuildMessages.holds(line, Measured.class)) {
                    BuildMessages.fromLine(line, Measured.class).ifPresent(Work::relay);
                } else if (BuildMessages.holds(line, PeerCard.class)) {
                    BuildMessages.fromLine(line, PeerCard.class).ifPresent(this::introduce);
                } else if (BuildMessages.holds(line, Serving.class)) {
                    servesUntilNanos = System.nanoTime() + SERVING_FOR.toNanos();
                } else if (report.isEmpty()) {
                    LOG.warn("the build said: {}", line);
                    said = Ascii.truncate(said + " " + line, SHOWN_CHARS, "...");
                } else if (latest.end() == null) {
                    latest = report.get();
                    heard.countDown();
                    if (latest.end() == End.DONE) {
                        LOG.info("its build has ended: it {}", latest.reason());
                    }
                    if (latest.end() != null) {
                        ended.countDown();
                    }
                }
            }
        } catch (IOException e) {
            LOG.debug("the build's output ended", e);
        } catch (RuntimeException | OutOfMemoryError e) {
            unheard = e;
        } finally {
            askers.shutdownNow();
            heard.countDown();
            ended.countDown();
        }
    }
}
