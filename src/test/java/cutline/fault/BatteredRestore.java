package cutline.fault;

import cutline.base.SystemClock;
import cutline.control.Holder;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.restore.protocol.Phase;
import cutline.restore.protocol.State;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every step of a restore takes a hit. The kinds take turns, so that in four restores each step meets each kind. */
abstract class BatteredRestore {
    @RegisterExtension
    static final Lab LAB = new Lab();

    /** These commands are slowed down, so that each step lasts long enough to be hit. */
    private static final List<String> ROUTER_COMMANDS =
            List.of("shardCollection", "setUserWriteBlockMode", "renameCollection");

    private static final List<String> SHARD_COMMANDS = List.of("insert", "applyOps");
    private static final Duration DELAY = Duration.ofMillis(1200);

    private static RestoreDrill restores;
    private static Drill drill;

    private final String method;
    private final Map<Hit, CompletableFuture<Void>> recoveries = new EnumMap<>(Hit.class);

    private enum Step {
        STAGE,
        FILL,
        BLOCK,
        CHANGE,
        SWITCH,
        UNBLOCK,
        OVER;

        static Step of(State state) {
            return switch (state.phase()) {
                case PREPARING -> state.tasks().stream().anyMatch(task -> task.startsWith("fill")) ? FILL : STAGE;
                case BLOCKING -> BLOCK;
                case CHANGING -> CHANGE;
                case SWITCHING -> SWITCH;
                case DECIDED -> UNBLOCK;
                case ENDED, SWEPT -> OVER;
            };
        }
    }

    private enum Hit {
        HOLDERS,
        SHARD_PRIMARY,
        ROUTER,
        CONFIG_PRIMARY
    }

    BatteredRestore(String method) {
        this.method = method;
    }

    @BeforeAll
    static void start() throws Exception {
        restores = new RestoreDrill(LAB);
        drill = restores.drill;
        drill.cluster.nodes().forEach(BatteredRestore::slowDown);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void endsExact(int firstHit) {
        restores.wreck();
        ReplicaSet home = restores.home();
        String restore = restores.start(method);

        int turn = firstHit;
        for (Step step : List.of(Step.STAGE, Step.FILL, Step.BLOCK, Step.CHANGE, Step.SWITCH, Step.UNBLOCK)) {
            Hit hit = Hit.values()[turn++ % Hit.values().length];
            Optional.ofNullable(recoveries.remove(hit)).ifPresent(CompletableFuture::join);
            Step reached = Await.value(
                    step.name(), () -> restores.state(restore).map(Step::of).filter(now -> now.compareTo(step) >= 0));
            new SystemClock().sleep(DELAY.dividedBy(2));
            Drill.report(method + " lost " + hit + " in", reached);
            recoveries.put(hit, CompletableFuture.runAsync(strike(hit, restore, home), Thread::startVirtualThread));
        }
        recoveries.values().forEach(CompletableFuture::join);

        restores.requireExact(restore);
    }

    /** Returns what brings the victims back. */
    private static Runnable strike(Hit hit, String restore, ReplicaSet home) {
        return switch (hit) {
            case HOLDERS -> killHolders(restore, home);
            case SHARD_PRIMARY -> killPrimary(home);
            case CONFIG_PRIMARY -> killPrimary(drill.cluster.config());
            case ROUTER -> kill(restores.router());
        };
    }

    private static Runnable killHolders(String restore, ReplicaSet home) {
        List<Holder> holders = Await.value(
                "the leases",
                () -> Optional.of(Stream.of(Drill.CONFIG, home.name())
                        .flatMap(group -> drill.lease(restore, group).stream())
                        .map(lease -> lease.claimed())
                        .toList()));
        List<Child> agents = holders.stream().map(drill::agent).toList();
        agents.forEach(Child::kill);
        Instant killed = Instant.now();
        return () -> {
            agents.forEach(Child::start);
            State state = Await.value(
                    "a new leader",
                    () -> restores.state(restore)
                            .filter(now -> now.phase().compareTo(Phase.ENDED) >= 0
                                    || now.token() > holders.getFirst().token()));
            if (!holders.isEmpty() && state.token() > holders.getFirst().token()) {
                Drill.report(
                        "takeover ms", Duration.between(killed, Instant.now()).toMillis());
            }
        };
    }

    private static Runnable killPrimary(ReplicaSet group) {
        Runnable restart = kill(group.primary());
        return () -> {
            restart.run();
            group.awaitHealthy();
        };
    }

    private static Runnable kill(Node server) {
        server.kill();
        return () -> {
            server.start();
            slowDown(server);
        };
    }

    private static void slowDown(Node server) {
        if (!drill.cluster.config().members().contains(server)) {
            Await.until(server + " to take a fail point", () -> {
                FailPoints.delayAll(server, server.equals(restores.router()) ? ROUTER_COMMANDS : SHARD_COMMANDS, DELAY);
                return true;
            });
        }
    }
}
