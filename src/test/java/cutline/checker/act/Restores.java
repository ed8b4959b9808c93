package cutline.checker.act;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.mongodb.MongoNamespace;
import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.record.Command;
import cutline.checker.record.Era;
import cutline.checker.record.History;
import cutline.checker.record.Names;
import cutline.checker.record.Operation;
import cutline.checker.record.Picture;
import cutline.checker.record.Restore;
import cutline.checker.record.Times;
import cutline.checker.record.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Restores to a pictured time. All clients stop but one, which keeps inserting through the switch. */
public record Restores(
        Terminal terminal, Database database, Clients clients, Camera camera, History history, Duration retain) {
    private static final Duration BETWEEN_LATE_WRITES = Duration.ofMillis(20);
    private static final int LONGEST_WAIT_TO_CANCEL_S = 12;

    /** {@code surround} is given the command that starts the restore, and must run it. */
    private record Plan(
            String method, @Nullable String only, @Nullable String as, boolean cancels, Consumer<Runnable> surround) {}

    public void whole(String method, Dice dice) {
        restore(new Plan(method, null, null, false, Runnable::run), dice);
    }

    public void part(Dice dice) {
        String only = dice.pick(List.of(Names.PARCELS, Names.SCANS, Names.DEPOTS));
        if (dice.oneIn(3)) {
            String as = Names.CHURN + "." + new MongoNamespace(only).getCollectionName() + dice.below(1_000_000);
            restore(new Plan("auto", only, as, false, Runnable::run), dice);
        } else {
            restore(new Plan(anyMethod(dice), only, only, false, Runnable::run), dice);
        }
    }

    public void cancelled(Dice dice) {
        restore(new Plan(anyMethod(dice), null, null, true, Runnable::run), dice);
    }

    public void throughBlackout(Consumer<Runnable> blackOutAfter, Dice dice) {
        Duration delay = dice.seconds(0, LONGEST_WAIT_TO_CANCEL_S);
        Consumer<Runnable> surround = start -> blackOutAfter.accept(() -> {
            start.run();
            sleepUninterruptibly(delay);
        });
        restore(new Plan(anyMethod(dice), null, null, false, surround), dice);
    }

    /** A restore that leaves the cluster dirty is repaired as the manual says: by restoring again. */
    private void restore(Plan plan, Dice dice) {
        terminal.awaitIdle();
        clients.close();
        if (!attempt(plan, dice)) {
            Plan repair = new Plan("load", null, null, false, Runnable::run);
            terminal.until("a restore to repair the cluster", () -> attempt(repair, dice), clean -> clean);
        }
        clients.start();
    }

    /** Returns whether the cluster is said to be clean afterwards. */
    private boolean attempt(Plan plan, Dice dice) {
        Picture before = camera.now();
        Picture target = target(dice);
        List<Write> late = Collections.synchronizedList(new ArrayList<>());
        Writer writer = new Writer(database, 0, dice.split());
        Supplier<Write> insert = () -> {
            late.add(writer.insertLate());
            return late.getLast();
        };
        Operation operation;
        try (Loops loops = new Loops()) {
            loops.repeat(() -> BETWEEN_LATE_WRITES, () -> late.add(writer.insertLate()));
            operation = run(plan, target, dice);
            terminal.awaitIdle();
        }
        boolean clean = operation.isDone() || operation.changedNothing();
        if (clean) {
            terminal.until("writes to be let in after " + operation, insert, Write::isAcknowledged);
        }
        Picture after = camera.now();
        history.add(new Restore(operation, plan.only(), plan.as(), target, before, after, List.copyOf(late)));
        history.add(new Era(after.mark()));
        return clean;
    }

    private Operation run(Plan plan, Picture target, Dice dice) {
        List<String> arguments = new ArrayList<>(List.of("restore", "--yes", "--no-wait", "--method", plan.method()));
        arguments.addAll(
                target.backup() == null
                        ? List.of("--time", Times.spell(target.mark().time()))
                        : List.of("--backup", target.backup()));
        if (plan.only() != null) {
            arguments.addAll(List.of("--only", plan.only()));
        }
        if (plan.as() != null && !plan.as().equals(plan.only())) {
            arguments.addAll(List.of("--as", plan.as()));
        }
        List<Command> request = new ArrayList<>();
        plan.surround().accept(() -> request.add(terminal.run(arguments.toArray(String[]::new))));
        if (plan.cancels()) {
            sleepUninterruptibly(dice.seconds(0, LONGEST_WAIT_TO_CANCEL_S));
            terminal.run("cancel");
        }
        return terminal.follow(request.getFirst(), plan.cancels());
    }

    /** A listed time that is not about to expire. It may be from before an earlier restore, and so undo that. */
    private Picture target(Dice dice) {
        Instant oldest = Instant.now().minus(retain.multipliedBy(3).dividedBy(4));
        List<Picture> listed = terminal.until(
                "a recent time to be restorable",
                () -> {
                    Command list = terminal.run("list");
                    return camera.album().stream()
                            .filter(picture ->
                                    Times.second(picture.mark().time()).isAfter(oldest))
                            .filter(picture ->
                                    list.listsRestorable(picture.mark().time()))
                            .toList();
                },
                pictures -> !pictures.isEmpty());
        return dice.pick(listed);
    }

    private static String anyMethod(Dice dice) {
        return dice.pick(List.of("auto", "load", "rewind"));
    }
}
