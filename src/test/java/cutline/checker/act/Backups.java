package cutline.checker.act;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import cutline.checker.Dice;
import cutline.checker.fault.Nemesis;
import cutline.checker.record.Command;
import cutline.checker.record.Contest;
import cutline.checker.record.History;
import cutline.checker.record.MajorityLoss;
import cutline.checker.record.NamedBackup;
import cutline.checker.record.Operation;
import cutline.checker.record.Picture;
import cutline.checker.record.Times;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What an operator does with backups. */
public record Backups(Terminal terminal, Camera camera, Auditor auditor, History history, long bytesEach) {
    /** So that faults meet it. */
    private static final int SLOW_SECONDS = 10;
    /** Hours. */
    private static final String[] ENDLESS = {"backup", "--full", "--max-rate", "200", "--no-wait"};

    static final String[] QUICK = {"backup", "--full", "--no-wait"};
    static final List<String[]> WAITED_FOR = List.of(new String[] {"backup"}, new String[] {"backup", "--full"});
    private static final int RACERS = 3;
    private static final int ROW = 4;

    public Optional<Picture> hourly() {
        terminal.awaitIdle();
        return finish(terminal.run("backup"), false);
    }

    /** Until one is done and its time has been read. */
    public Picture hourlyForSure() {
        return terminal.until("a good backup", this::hourly, Optional::isPresent)
                .orElseThrow();
    }

    Picture fullForSure() {
        Supplier<Optional<Picture>> attempt = () -> {
            terminal.awaitIdle();
            return finish(terminal.run(QUICK), false);
        };
        return terminal.until("a good full backup", attempt, Optional::isPresent)
                .orElseThrow();
    }

    public void full() {
        terminal.awaitIdle();
        finish(startSlow(), false);
    }

    /** The cancel races the backup's end. */
    public void cancelled(Dice dice) {
        terminal.awaitIdle();
        Command request = startSlow();
        sleepUninterruptibly(dice.seconds(0, 14));
        terminal.run("cancel");
        finish(request, true);
    }

    /** Each is asked for the moment that the last has answered, and some are cancelled as their workers start. */
    public void inARow(Dice dice) {
        terminal.awaitIdle();
        List<Operation> row = new ArrayList<>();
        for (int i = 0; i < ROW; i++) {
            boolean cancels = dice.oneIn(3);
            Command request = terminal.run(cancels ? QUICK : dice.pick(WAITED_FOR));
            if (cancels) {
                terminal.run("cancel");
            }
            row.add(terminal.follow(request, cancels));
        }
        row.forEach(this::readBack);
    }

    /** An agent loses the store as it begins a copy, or as it ends the backup. */
    public void cutOff(Nemesis nemesis, Dice dice) {
        terminal.awaitIdle();
        List<Operation> backup = new ArrayList<>();
        nemesis.cutOffWriterOf(
                dice.pick(List.of("/images/", "/outcomes/", "/outcomes/")),
                dice,
                () -> backup.add(terminal.follow(terminal.run(QUICK), false)));
        backup.forEach(this::readBack);
    }

    public void throughBlackout(Nemesis nemesis, Dice dice) {
        terminal.awaitIdle();
        List<Command> request = new ArrayList<>();
        nemesis.blackOutAfter(() -> {
            request.add(startSlow());
            sleepUninterruptibly(dice.seconds(0, 10));
        });
        finish(request.getFirst(), false);
    }

    /** Backups race for the lock. Then one more backup and a restore ask for it. */
    public void contest() {
        terminal.awaitIdle();
        List<Command> rivals = new ArrayList<>();
        Stream.generate(() -> CompletableFuture.supplyAsync(() -> terminal.run(ENDLESS), Thread::startVirtualThread))
                .limit(RACERS)
                .toList()
                .forEach(racer -> rivals.add(racer.join()));
        if (rivals.stream().anyMatch(Command::succeeded)) {
            rivals.add(terminal.run(ENDLESS));
            String time = Times.spell(
                    camera.album().get(camera.album().size() / 2).mark().time());
            rivals.add(terminal.run("restore", "--time", time, "--yes", "--no-wait"));
        }
        history.add(new Contest(rivals));
        cancelAll();
        rivals.stream().filter(Command::succeeded).forEach(rival -> terminal.follow(rival, true));
    }

    public void withoutMajority(Nemesis nemesis, Dice dice) {
        terminal.awaitIdle();
        Command request = terminal.run(ENDLESS);
        if (request.succeeded()) {
            nemesis.withoutMajority(dice, group -> {
                Instant lost = Instant.now();
                String[] wait = terminal.withStore("--from", "wait", request.text("id"));
                history.add(new MajorityLoss(group, lost, terminal.run(wait)));
            });
        }
        cancelAll();
        terminal.follow(request, true);
    }

    /** Deleting an hourly backup must leave its time restorable. */
    public void tidy() {
        Optional<Picture> older = hourly();
        hourly();
        terminal.awaitIdle();
        older.map(Picture::backup).ifPresent(id -> terminal.run("delete", id, "--yes"));
        terminal.run("prune");
        older.ifPresent(picture -> auditor.export(picture.mark(), false));
    }

    public void named(Dice dice) {
        String label = "label " + dice.below(1_000_000_000);
        terminal.awaitIdle();
        finish(terminal.run("backup", "--label", label, "--keep", "1min"), false)
                .ifPresent(picture -> {
                    terminal.insist("init", "--protect", "prod");
                    Command unconfirmed = terminal.until(
                            "an answer to a restore",
                            () -> terminal.run("restore", "--backup", label, "--yes"),
                            answer -> answer.succeeded() || answer.status() == Command.REFUSED);
                    terminal.insist("init", "--protect", "off", "--confirm", "prod");
                    history.add(new NamedBackup(
                            picture,
                            terminal.insist("describe", "--backup", label),
                            terminal.insist("list"),
                            unconfirmed));
                });
    }

    Command startSlow() {
        return terminal.run("backup", "--full", "--max-rate", "" + bytesEach / SLOW_SECONDS, "--no-wait");
    }

    private void cancelAll() {
        terminal.until(
                "nothing to be left to cancel",
                () -> terminal.run("cancel"),
                answer -> answer.status() == Command.REFUSED);
    }

    private Optional<Picture> finish(Command request, boolean cancelSent) {
        return readBack(terminal.follow(request, cancelSent));
    }

    Optional<Picture> readBack(Operation backup) {
        if (!backup.isDone()) {
            return Optional.empty();
        }
        Optional<Picture> picture =
                camera.tryBackup(backup.id(), Times.parse(backup.outcome().text("time")));
        picture.ifPresent(taken -> auditor.export(taken.mark(), false));
        return picture;
    }
}
