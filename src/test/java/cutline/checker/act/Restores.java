package cutline.checker.act;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.mongodb.MongoNamespace;
import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.record.Command;
import cutline.checker.record.Era;
import cutline.checker.record.History;
import cutline.checker.record.Key;
import cutline.checker.record.Leftovers;
import cutline.checker.record.Names;
import cutline.checker.record.Operation;
import cutline.checker.record.Picture;
import cutline.checker.record.Restore;
import cutline.checker.record.Restore.Scope;
import cutline.checker.record.State;
import cutline.checker.record.Times;
import cutline.checker.record.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores to a pictured time. One client keeps inserting through the switch. Half of the time the other writers and the
 * chunk moves go on too, though they leave alone a collection that is restored by itself.
 */
public record Restores(
        Terminal terminal,
        Database database,
        Clients clients,
        Camera camera,
        Auditor auditor,
        Members members,
        History history,
        Duration retain,
        List<String> methods) {
    private static final Duration BETWEEN_LATE_WRITES = Duration.ofMillis(20);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
    private static final Duration BETWEEN_MEDDLINGS = Duration.ofMillis(30);
    private static final int LATEST_FIRST_MOVE_S = 3;
    private static final int LONGEST_WAIT_TO_CANCEL_S = 12;
    private static final int LONGEST_DAMAGE_S = 12;
    private static final int MOST_DOCUMENTS = 5;
    private static final Pattern UNDO_TIME = Pattern.compile("To undo it, restore to (\\d+,\\d+)");

    /** What is done to a restore while it runs, beside the clients' usual work. */
    private enum Meddling {
        NONE,
        CANCEL,
        MOVE_CHUNKS,
        WRITE_TO_STAGING,
        DEFER_INDEXES
    }

    /**
     * @param surround is given the command that starts the restore, and must run it
     * @param lasting the same for all of the restore, to its end
     */
    private record Plan(
            String method,
            Scope scope,
            Meddling meddling,
            boolean fromStore,
            Consumer<Runnable> surround,
            @Nullable Consumer<Runnable> lasting) {
        Plan(String method, Scope scope) {
            this(method, scope, Meddling.NONE);
        }

        Plan(String method, Scope scope, Meddling meddling) {
            this(method, scope, meddling, false, Runnable::run, null);
        }

        boolean cancels() {
            return meddling == Meddling.CANCEL;
        }
    }

    public void whole(String method, Dice dice) {
        restore(new Plan(method, Scope.WHOLE), dice);
    }

    /** A request that was refused, or that a fault kept from the cluster, is made again. */
    public void loadForSure(Dice dice) {
        Supplier<Operation> attempt = () -> {
            whole("load", dice);
            return history.all(Restore.class).getLast().operation();
        };
        terminal.until("a load to begin", attempt, Operation::began);
    }

    /** No restore or new copy lies between, so each shard reads its primary's snapshot unless a fault causes an election. */
    public void ofTheLastSeconds(Dice dice) {
        terminal.awaitIdle();
        Instant began = Instant.now();
        listedSince(began);
        sleepUninterruptibly(dice.seconds(LONGEST_DAMAGE_S / 2, LONGEST_DAMAGE_S));
        restore(new Plan("rewind", Scope.WHOLE), () -> listedSince(began).getFirst(), dice);
    }

    /** The judge then compares the definitions, and every member validates the entries. */
    public void withEveryKindOfIndex(boolean deferring, Dice dice) {
        terminal.awaitIdle();
        clients.close();
        database.addEveryKindOfIndex();
        Instant indexed = Instant.now();
        clients.start();
        listedSince(indexed);
        restore(
                new Plan(
                        stagingMethods().contains("files") ? "files" : "load",
                        Scope.WHOLE,
                        deferring ? Meddling.DEFER_INDEXES : Meddling.NONE),
                this::newestTarget,
                dice);
    }

    public void part(Dice dice) {
        String only = dice.pick(Names.WITHOUT_MONEY);
        if (dice.oneIn(3)) {
            String as = Names.CHURN + "." + new MongoNamespace(only).getCollectionName() + dice.below(1_000_000);
            restore(new Plan(dice.pick(stagingMethods()), new Scope(only, as, List.of())), dice);
        } else {
            restore(new Plan(dice.pick(methods), new Scope(only, only, List.of())), dice);
        }
    }

    public void byPatterns(Dice dice) {
        String only = dice.pick(Names.WITHOUT_MONEY);
        restore(new Plan(dice.pick(methods), new Scope(only, only, List.of(), true)), dice);
    }

    public void documents(Dice dice) {
        String only = dice.pick(List.of(Names.PARCELS, Names.SCANS, Names.ROUTES, Names.PHOTOS, Names.LABELS));
        List<Key> keys = Stream.generate(() -> new Key(only, dice.below(Writer.HOT_KEYS)))
                .limit(1 + dice.below(MOST_DOCUMENTS))
                .distinct()
                .toList();
        restore(new Plan("auto", new Scope(only, only, keys)), dice);
    }

    public void cancelled(Dice dice) {
        restore(new Plan(dice.pick(methods), Scope.WHOLE, Meddling.CANCEL), dice);
    }

    public void amidChunkMoves(Dice dice) {
        restore(new Plan("rewind", wholeOr(Names.LABELS, dice), Meddling.MOVE_CHUNKS), dice);
    }

    public void withIntruder(Dice dice) {
        // A rewind of one of these collections alone would stage nothing.
        Scope scope = wholeOr(dice.pick(Names.WITHOUT_MONEY), dice);
        restore(
                new Plan(
                        scope.isWhole() && dice.oneIn(3) ? "rewind" : dice.pick(stagingMethods()),
                        scope,
                        Meddling.WRITE_TO_STAGING),
                dice);
    }

    public void throughBlackout(Consumer<Runnable> blackOutAfter, Dice dice) {
        Duration delay = beforeInterrupting(dice);
        Consumer<Runnable> surround = start -> blackOutAfter.accept(() -> {
            start.run();
            sleepUninterruptibly(delay);
        });
        restore(new Plan(dice.pick(methods), Scope.WHOLE, Meddling.NONE, false, surround, null), dice);
    }

    /** The other clients go on writing, since the fault may need their transactions. */
    void under(String method, Consumer<Runnable> lasting, boolean fromStore, Dice dice) {
        Meddling meddling = dice.oneIn(4) ? Meddling.CANCEL : Meddling.NONE;
        restore(new Plan(method, Scope.WHOLE, meddling, fromStore, Runnable::run, lasting), dice);
    }

    void uncancelled(String method, Consumer<Runnable> lasting, Dice dice) {
        restore(new Plan(method, Scope.WHOLE, Meddling.NONE, false, Runnable::run, lasting), dice);
    }

    /** Those of the run's methods that stage every collection. */
    public List<String> stagingMethods() {
        List<String> staging =
                methods.stream().filter(Set.of("load", "files")::contains).toList();
        return staging.isEmpty() ? List.of("load") : staging;
    }

    void awaitRestorable(Picture picture) {
        terminal.awaitRestorable(picture.mark().time());
    }

    private static Scope wholeOr(String only, Dice dice) {
        return dice.oneIn(3) ? new Scope(only, only, List.of()) : Scope.WHOLE;
    }

    private void restore(Plan plan, Dice dice) {
        // A collection with a collation is rewound in place only if its ranges have stood still since the target.
        // A lasting fault waits for the others to end, and an older target would expire meanwhile.
        Supplier<Picture> target = plan.meddling() == Meddling.MOVE_CHUNKS || plan.lasting() != null
                ? this::newestTarget
                : () -> recentTarget(dice);
        restore(plan, target, dice);
    }

    /** A restore that leaves the cluster dirty is repaired as the manual says: by restoring again. */
    private void restore(Plan plan, Supplier<Picture> target, Dice dice) {
        terminal.awaitIdle();
        clients.close();
        if (!attempt(plan, dice.oneIn(2) || plan.lasting() != null, target, dice)) {
            Plan repair = new Plan("load", Scope.WHOLE);
            terminal.until(
                    "a restore to repair the cluster",
                    () -> attempt(repair, false, this::newestTarget, dice),
                    clean -> clean);
        }
        Restore last = history.all(Restore.class).getLast();
        if (last.isBy("files") && last.operation().isDone() && !plan.fromStore()) {
            // Its documents are in no log, and yet the seconds after it must be restorable.
            awaitRestorable(last.after());
            auditor.export(last.after().mark(), dice.oneIn(3));
        }
        members.compare();
        clients.start();
    }

    /** Returns whether the cluster is said to be clean afterwards. */
    private boolean attempt(Plan plan, boolean amidWrites, Supplier<Picture> chooseTarget, Dice dice) {
        Picture before = camera.now();
        List<Write> late = Collections.synchronizedList(new ArrayList<>());
        List<Write> busy = Collections.synchronizedList(new ArrayList<>());
        Writer writer = new Writer(database, 0, null, dice.split());
        Supplier<Write> insert = () -> {
            late.add(writer.insertLate());
            return late.getLast();
        };
        Picture target = chooseTarget.get();
        List<Operation> ended = new ArrayList<>();
        try (Loops loops = new Loops()) {
            if (amidWrites) {
                clients.write(loops, plan.scope().as(), write -> busy.add(history.add(write)));
            }
            meddle(plan, loops, () -> !late.isEmpty() && !late.getLast().isAcknowledged(), dice.split());
            Objects.requireNonNullElse(plan.lasting(), (Consumer<Runnable>) Runnable::run)
                    .accept(() -> {
                        loops.repeat(() -> BETWEEN_LATE_WRITES, () -> late.add(writer.insertLate()));
                        ended.add(run(plan, target, dice));
                    });
            terminal.awaitIdle();
        }
        Operation operation = ended.getFirst();
        boolean clean = operation.isDone() || operation.changedNothing();
        if (clean) {
            terminal.until("writes to be let in after " + operation, insert, Write::isAcknowledged);
        }
        if (clean && plan.meddling() == Meddling.DEFER_INDEXES) {
            terminal.until(
                    "the deferred indexes to be built",
                    () -> terminal.run("status"),
                    status ->
                            status.succeeded() && status.rows("deferredIndexes").isEmpty());
        }
        Picture after = camera.now();
        history.add(new Era(after.mark()));
        history.add(new Restore(
                operation, plan.scope(), target, before, after, List.copyOf(late), List.copyOf(busy), undo(operation)));
        if (!operation.isDone() && operation.changedNothing()) {
            history.add(new Leftovers(operation, stagingThatStays(operation, after)));
        }
        return clean;
    }

    private void meddle(Plan plan, Loops loops, BooleanSupplier writesRefused, Dice dice) {
        if (plan.meddling() == Meddling.MOVE_CHUNKS) {
            // A move that ends before the write block is simply part of the plan, so most begin with the block.
            Instant time = Instant.now().plus(dice.seconds(0, LATEST_FIRST_MOVE_S));
            BooleanSupplier due = plan.scope().isWhole() && !dice.oneIn(4)
                    ? writesRefused
                    : () -> Instant.now().isAfter(time);
            List<String> moved = dice.oneIn(4) ? List.of(Names.PARCELS, Names.ROUTES) : List.of(Names.LABELS);
            Churn churn = new Churn(database, history);
            loops.repeat(() -> BETWEEN_MEDDLINGS, () -> {
                if (due.getAsBoolean()) {
                    churn.moveChunk(moved, dice);
                }
            });
        } else if (plan.meddling() == Meddling.WRITE_TO_STAGING) {
            loops.repeat(() -> BETWEEN_MEDDLINGS, new Intruder(database, history, dice)::step);
        }
    }

    /** No load runs meanwhile, so only the agents can drop it. It counts if a read begun after the bound shows it. */
    private List<String> stagingThatStays(Operation operation, Picture after) {
        Instant deadline = operation.outcome().ended().plus(Leftovers.BOUND);
        List<String> staging = after.staging();
        boolean overdue = false;
        while (!staging.isEmpty() && !overdue) {
            history.note("staging is still there: " + staging);
            sleepUninterruptibly(BETWEEN_LOOKS);
            overdue = Instant.now().isAfter(deadline);
            staging = camera.nowOffTheRecord().staging();
        }
        return staging;
    }

    private Operation run(Plan plan, Picture target, Dice dice) {
        List<String> arguments = new ArrayList<>(List.of("restore", "--yes", "--no-wait", "--method"));
        arguments.addAll(List.of(plan.method().split(" ", -1))); // It may come with options of its own.
        arguments.addAll(
                target.backup() == null
                        ? List.of("--time", Times.spell(target.mark().time()))
                        : List.of("--backup", target.backup()));
        if (plan.fromStore()) {
            arguments.add("--no-undo"); // Its own store is full.
        }
        if (plan.meddling() == Meddling.DEFER_INDEXES) {
            arguments.add("--defer-indexes");
        }
        Scope scope = plan.scope();
        if (scope.byPatterns()) {
            arguments.addAll(List.of("--only", "st*y", "--except", "*.lat*"));
            Names.BUSY.stream()
                    .filter(other -> !other.equals(scope.only()))
                    .forEach(other -> arguments.addAll(List.of("--except", other)));
        } else if (scope.only() != null) {
            arguments.addAll(List.of("--only", scope.only()));
        }
        if (scope.as() != null && !scope.as().equals(scope.only())) {
            arguments.addAll(List.of("--as", scope.as()));
        }
        scope.documents().forEach(key -> arguments.addAll(List.of("--id", Ids.typed(key))));
        List<Command> request = new ArrayList<>();
        String[] typed = arguments.toArray(String[]::new);
        plan.surround()
                .accept(() ->
                        request.add(terminal.run(plan.fromStore() ? terminal.withStore("--from", typed) : typed)));
        if (plan.cancels()) {
            sleepUninterruptibly(beforeInterrupting(dice));
            terminal.run("cancel");
        }
        return terminal.follow(request.getFirst(), plan.cancels());
    }

    private @Nullable State undo(Operation operation) {
        Matcher time = UNDO_TIME.matcher(operation.outcome().text("reason"));
        return operation.isDone() && time.find()
                ? auditor.exportUnpictured(time.group(1)).orElse(null)
                : null;
    }

    /** A listed time that is not about to expire. It may be from before an earlier restore, and so undo that. */
    Picture recentTarget(Dice dice) {
        return dice.pick(listedSince(Instant.now().minus(retain.multipliedBy(3).dividedBy(4))));
    }

    /** No new time becomes restorable while the cluster is dirty. */
    Picture newestTarget() {
        return listedSince(Instant.EPOCH).getLast();
    }

    List<Picture> listedSince(Instant oldest) {
        return terminal.until(
                "a time after " + oldest + " to be restorable",
                () -> {
                    Command list = terminal.run("list");
                    return camera.album().stream()
                            // No restore brings staging back, so such a picture is not what to expect of one.
                            .filter(picture -> picture.staging().isEmpty())
                            .filter(picture ->
                                    Times.second(picture.mark().time()).isAfter(oldest))
                            .filter(picture ->
                                    list.listsRestorable(picture.mark().time()))
                            .toList();
                },
                pictures -> !pictures.isEmpty());
    }

    /** An undisturbed restore takes about 3 s, so half of these are that short. */
    private static Duration beforeInterrupting(Dice dice) {
        return dice.seconds(0, dice.oneIn(2) ? 3 : LONGEST_WAIT_TO_CANCEL_S);
    }
}
