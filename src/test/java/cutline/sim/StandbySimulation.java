package cutline.sim;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.standby.protocol.Promotion;
import cutline.standby.protocol.StandbyOrders;
import cutline.standby.protocol.StandbyState;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.bson.BsonDocument;

/**
 * One seeded run in which operators start, pause, promote, cancel and abandon one standby after another, in a storm of
 * faults. In the calm, a promotion must succeed and leave the cluster open.
 */
public final class StandbySimulation {
    private static final int MEMBERS = 3;
    private static final Duration STORM = Duration.ofMinutes(2);

    /** The longest pause or delay, and then the agents' next looks. */
    private static final Duration SETTLING = Duration.ofSeconds(80);

    private static final Duration LONGEST_RECOVERY = Duration.ofMinutes(2);
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final World world;
    private String operation = "";
    private int ids;

    /** See {@link Simulation.Seeds}. */
    public static final class Seeds implements LongConsumer {
        @Override
        public void accept(long seed) {
            StandbySimulation simulation = new StandbySimulation(seed);
            simulation.world.run(simulation::run);
        }
    }

    private StandbySimulation(long seed) {
        this.world = new World(seed);
        world.standby = new FakeStandby(world);
    }

    private void run() {
        for (FakeGroup group : world.groups) {
            for (int member = 0; member < MEMBERS; member++) {
                SimAgent.keepRunning(world, group, group.group.name() + member, true);
            }
        }
        world.requestFaults = world.random.nextDouble(0.012);
        world.processFaults = world.random.nextDouble(0.002);
        world.lastingErrors = world.random.nextBoolean() ? 0 : world.random.nextDouble(0.1);
        start();
        while (world.uptime().compareTo(STORM) < 0) {
            world.sleep(world.upToSeconds(4));
            if (world.control.operations().hasEnded(operation)) {
                checkEndedFor(world.upToSeconds(20));
                start();
            }
            String addressed = operation;
            world.scheduler.spawn(() -> command(addressed));
        }
        calmDown();
    }

    private void start() {
        world.standby.empty();
        operation = "standby" + ids++ + "x";
        world.control
                .operations()
                .start(new Operation(
                        operation, Operation.Kind.STANDBY, "client", world.now(), new BsonDocument(), null));
    }

    private void command(String addressed) {
        SimProcess client = new SimProcess(world, "client", true);
        StandbyOrders orders = new StandbyOrders(client.control, addressed);
        Promotion promotion = promotion();
        int choice = world.random.nextInt(16);
        try {
            client.insist(() -> {
                switch (choice) {
                    case 0 -> orders.abandon("client");
                    case 1 -> world.standby.breakALog();
                    case 2, 3 -> orders.pause();
                    case 4, 5, 6 -> orders.cancel("client");
                    case 7, 8, 9, 10 -> promote(client, orders, promotion);
                    default -> resume(orders);
                }
                return choice;
            });
        } catch (Refused wrongPhase) {
            // As an operator would be told.
        }
    }

    private Promotion promotion() {
        return new Promotion(
                "promotion" + ids++,
                ClusterTime.of(world.now().getEpochSecond() - world.random.nextInt(30), ids + 1L),
                false);
    }

    private void resume(StandbyOrders orders) {
        String told = StandbyState.of(orders.control(), orders.operation())
                .map(StandbyState::reason)
                .orElse(null);
        if (told != null) {
            world.standby.allowedToLoad.add(orders.operation());
        }
        orders.resume(told);
    }

    private Result promote(SimProcess client, StandbyOrders orders, Promotion promotion) {
        orders.promote(promotion);
        Optional<Result> outcome = Optional.empty();
        for (Duration began = world.uptime();
                outcome.isEmpty();
                outcome = client.insist(() -> orders.outcomeOf(promotion))) {
            Violation.unless(
                    world.since(began).compareTo(STORM.plus(SETTLING).plus(LONGEST_RECOVERY)) < 0,
                    this,
                    "%s is stuck",
                    promotion.id());
            client.sleep(SECOND);
        }
        Result told = outcome.get();
        Violation.unless(
                !told.done() || promotion.time().equals(told.time()),
                world.exactOrFailed,
                "%s was told of another's success",
                promotion.id());
        return told;
    }

    /** Nothing that arrives late may change it. */
    private void checkEndedFor(Duration length) {
        Result result = world.control.operations().result(operation).orElseThrow();
        for (long second = 0; second <= length.toSeconds(); second++) {
            if (result.done()) {
                world.standby.requirePromotedTo(result.time());
            } else {
                world.standby.requireNoCopies();
            }
            world.sleep(SECOND);
        }
    }

    private void calmDown() {
        world.requestFaults = 0;
        world.processFaults = 0;
        world.lastingErrors = 0;
        world.sleep(SETTLING);
        if (StandbyState.of(world.control, operation)
                .filter(state -> state.phase().standsBy())
                .isEmpty()) {
            new StandbyOrders(world.control, operation).abandon("client");
            await(() -> world.control.operations().hasEnded(operation));
            checkEndedFor(SECOND);
            start();
            await(() -> StandbyState.of(world.control, operation)
                    .filter(state -> state.phase().standsBy())
                    .isPresent());
        }
        StandbyOrders orders = new StandbyOrders(world.control, operation);
        // An operator's pause can hide an obstacle, and one shard's can hide the other's.
        for (int pause = 0; pause < 3; pause++) {
            resume(orders);
            world.sleep(SECOND.multipliedBy(15));
        }
        Violation.unless(world.cluster.blocked, this, "a standby takes writes");
        Result result = promote(new SimProcess(world, "client", false), orders, promotion());
        Violation.unless(result.done(), this, "a promotion failed in the calm: %s", result.reason());
        checkEndedFor(SECOND.multipliedBy(10));
        Violation.unless(
                !world.cluster.blocked && world.control.operations().running().isEmpty(),
                this,
                "a promoted cluster is not open");
    }

    private void await(BooleanSupplier condition) {
        for (Duration began = world.uptime(); !condition.getAsBoolean(); world.sleep(SECOND)) {
            Violation.unless(
                    world.since(began).compareTo(LONGEST_RECOVERY) < 0,
                    this,
                    "%s is stuck in %s",
                    operation,
                    StandbyState.of(world.control, operation));
        }
    }
}
