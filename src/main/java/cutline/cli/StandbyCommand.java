package cutline.cli;

import com.google.common.collect.Lists;
import cutline.base.Clock;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.base.Units;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.restore.Restores;
import cutline.standby.StandbyStatus;
import cutline.standby.Standbys;
import cutline.standby.promotion.PromotionPlan;
import cutline.standby.protocol.StandbyOrders;
import cutline.standby.protocol.StandbyPhase;
import cutline.standby.protocol.StandbyRequest;
import cutline.standby.protocol.StandbyState;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "standby",
        description = {
            "Make this empty cluster follow another's store, ready for 'cutline promote'.",
            "It needs as many shards as the source, and blocks writes meanwhile."
        },
        footer = {
            "%nExamples:",
            "  cutline standby --from s3://backups/prod",
            "  cutline standby pause",
            "  cutline standby resume --from s3://new-bucket/prod"
        })
final class StandbyCommand implements Runnable {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    enum Order {
        PAUSE,
        RESUME,
        ABANDON
    }

    @Parameters(
            paramLabel = "pause|resume|abandon",
            arity = "0..1",
            description = "Stop following, go on, or drop the copies and end the standby.")
    @Nullable
    Order order;

    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask first.")
    boolean yes;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    private final Clock clock = new SystemClock();

    @Override
    public void run() {
        Optional<StoreAddress> from = store.from();
        if (order != Order.RESUME && from.isPresent() == (order != null)) {
            throw new WrongUsage("give either --from s3://BUCKET/PREFIX, or one of pause, resume and abandon");
        }
        if (from.filter(address -> address.asOf() != null).isPresent()) {
            throw new WrongUsage("a standby follows a store as it is now, so it takes no --as-of");
        }
        try (Cluster connected = store.cluster().connect()) {
            if (order == null) {
                start(connected, from.orElseThrow());
            } else {
                from.ifPresent(_ -> follow(connected));
                give(connected, order);
            }
        }
    }

    private void start(Cluster connected, StoreAddress typed) {
        Control control = connected.control();
        StoreAddress from;
        try (OpenStores stores = new OpenStores()) {
            new Restores(connected, stores, clock).requireAgents();
            from = stores.pin(typed);
            PromotionPlan plan = Failovers.outlast(() -> new Standbys(connected).checkStart(stores.apply(from)));
            List<String> pairs =
                    Lists.transform(plan.pairs(), pair -> pair.source().shard() + " on " + pair.target());
            confirm("This cluster will follow " + from.describe() + ", with " + Units.some(pairs)
                    + ".\nIt takes no writes, backups or restores until it is promoted or abandoned.");
        }
        connected.offerRouters();
        Operation operation = Standbys.operation(
                new StandbyRequest(from, connected.connector().hosts()), User.on(connected), clock.now());
        Failovers.outlast(() -> {
            control.operations().start(operation, "of " + from, () -> {});
            return operation;
        });
        await(
                operation.id(),
                "begun it",
                () -> control.operations().hasEnded(operation.id())
                        || StandbyState.of(control, operation.id())
                                .filter(state -> state.phase() != StandbyPhase.STARTING
                                        && state.phase().isAtWork())
                                .isPresent());
        control.operations().result(operation.id()).ifPresent(result -> {
            throw new Refused(String.valueOf(result.reason()));
        });
        show(connected, "Started standby " + operation.id() + ". 'cutline status' shows when it is ready.");
    }

    private void follow(Cluster connected) {
        try (OpenStores stores = new OpenStores()) {
            Failovers.outlast(() -> {
                StandbyStatus standby = new Standbys(connected).status();
                StoreAddress next = stores.pin(store.fromBeside(standby.from()));
                new Standbys(connected).checkMove(standby, next, stores.apply(next));
                new StandbyOrders(connected.control(), standby.state().operation()).follow(next);
                return standby;
            });
        }
    }

    private void give(Cluster connected, Order given) {
        Control control = connected.control();
        StandbyState state = Failovers.outlast(new Standbys(connected)::status).state();
        StandbyOrders orders = new StandbyOrders(control, state.operation());
        String user = User.on(connected);
        if (given == Order.ABANDON) {
            confirm("This drops all that the standby has copied, and lifts its write block.");
        } else if (given == Order.RESUME && state.reason() != null) {
            output.note("It was paused because " + state.reason() + ".");
        }
        Failovers.outlast(() -> {
            switch (given) {
                case PAUSE -> orders.pause();
                case RESUME -> orders.resume(state.reason());
                case ABANDON -> orders.abandon(user);
            }
            return given;
        });
        control.cappedTables().audit(state.operation(), user, "asked the standby to " + Json.label(given), null);
        if (given != Order.ABANDON) {
            show(connected, given == Order.PAUSE ? "The standby is paused." : "The standby follows again.");
            return;
        }
        await(state.operation(), "ended it", () -> control.operations().hasEnded(state.operation()));
        Result result = control.operations().result(state.operation()).orElseThrow();
        if (result.done()) {
            throw new Refused("the standby was promoted first");
        }
        output.result(Json.object("id", result.id(), "state", "abandoned"), "The standby was " + result.reason() + ".");
    }

    private void await(String id, String what, BooleanSupplier condition) {
        Duration start = clock.uptime();
        while (!Failovers.outlast(condition::getAsBoolean)) {
            if (clock.since(start).compareTo(PATIENCE) > 0) {
                throw new UnknownOutcome(id, "the agents have not " + what + " in " + Units.span(PATIENCE));
            }
            clock.sleep(POLL);
        }
    }

    private void confirm(String plan) {
        if (yes) {
            output.note(plan);
        } else {
            Consent.require(output, plan);
        }
    }

    private void show(Cluster connected, String text) {
        output.result(StandbyReport.json(Failovers.outlast(new Standbys(connected)::status)), text);
    }
}
