package cutline.checker.act;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import cutline.checker.Dice;
import cutline.checker.fault.Nemesis;
import cutline.checker.record.Command;
import cutline.checker.record.DamageCount;
import cutline.checker.record.History;
import cutline.checker.record.Names;
import cutline.checker.record.Operation;
import cutline.checker.record.Order;
import cutline.checker.record.Repair;
import cutline.checker.record.Times;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.bson.BsonTimestamp;

/** Spoils a collection, and has it undone twice while its clients go on writing the same documents. */
public record BadDeploys(Terminal terminal, Database database, Camera camera, History history) {
    private static final String BAD = "{" + Order.PRICE + ": 0}";
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(30);

    public void undo(Dice dice) {
        deploy(dice, (_, _) -> {}, (_, run) -> run.run());
    }

    /** The first undo is cancelled about when it begins to write. */
    public void undoAfterCancel(Dice dice) {
        deploy(dice, (orders, arguments) -> cancel(orders, arguments, dice), (_, run) -> run.run());
    }

    /** A node of every group, mostly its holder, fails as soon as a client sees the first repaired document. */
    public void undoPastFailingHolders(Nemesis nemesis, Dice dice) {
        Dice own = dice.split();
        deploy(dice, (_, _) -> {}, (orders, run) -> nemesis.breakHoldersWhen(orders::isRepairBegun, own, run));
    }

    private void deploy(Dice dice, BiConsumer<Orders, String[]> before, BiConsumer<Orders, Runnable> around) {
        Orders orders = new Orders(database, history, dice.split());
        camera.betweenPictures(orders::create);
        String[] arguments = spoil(orders, dice);
        terminal.awaitIdle();
        Instant firstAsked = Instant.now();
        repair(orders, arguments, firstAsked, run -> {
            before.accept(orders, arguments);
            around.accept(orders, run);
        });
        repair(orders, arguments, firstAsked, Runnable::run);
        camera.betweenPictures(() -> database.drop(Names.ORDERS));
    }

    /** Returns the command that takes the damage back. */
    private String[] spoil(Orders orders, Dice dice) {
        boolean byFilter = dice.oneIn(2);
        orders.amidWrites(() -> sleepUninterruptibly(dice.seconds(1, 4)));
        BsonTimestamp since = camera.time();
        orders.spoil(byFilter);
        BsonTimestamp until = camera.time();
        orders.amidWrites(() -> terminal.awaitRestorable(until));
        Command changes = terminal.run(
                "changes", Names.ORDERS, "--since", Times.spell(since), "--until", Times.spell(until), "--bad", BAD);
        history.add(new DamageCount(changes, orders.writes()));
        List<String> arguments = new ArrayList<>(List.of("undo", Names.ORDERS, "--yes", "--no-wait"));
        arguments.addAll(List.of("--since", Times.spell(since), "--pace", dice.oneIn(3) ? "full" : "gentle"));
        if (byFilter) {
            arguments.addAll(List.of("--bad", BAD));
        }
        if (!byFilter || dice.oneIn(2)) {
            arguments.addAll(List.of("--until", Times.spell(until)));
        }
        if (!dice.oneIn(3)) {
            arguments.addAll(List.of("--counter", Order.STOCK));
        }
        return arguments.toArray(String[]::new);
    }

    private void repair(Orders orders, String[] arguments, Instant firstAsked, Consumer<Runnable> around) {
        List<Operation> done = new ArrayList<>();
        orders.amidWrites(() -> around.accept(() -> done.add(terminal.insistOnOperation(arguments))));
        Operation undo = done.getFirst();
        history.add(
                new Repair(undo, firstAsked, orders.writes(), terminal.insist("conflicts", undo.id()), orders.read()));
    }

    private void cancel(Orders orders, String[] arguments, Dice dice) {
        Command request = terminal.run(arguments);
        Instant latest = Instant.now().plus(dice.seconds(1, 8));
        while (!orders.isRepairBegun() && Instant.now().isBefore(latest)) {
            sleepUninterruptibly(BETWEEN_LOOKS);
        }
        terminal.run("cancel");
        terminal.follow(request, true);
    }
}
