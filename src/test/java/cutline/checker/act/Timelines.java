package cutline.checker.act;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import cutline.checker.Dice;
import cutline.checker.fault.PlannedFaults;
import cutline.checker.record.ClockJump;
import cutline.checker.record.CloneVisit;
import cutline.checker.record.Command;
import cutline.checker.record.Elsewhere;
import cutline.checker.record.Era;
import cutline.checker.record.History;
import cutline.checker.record.Key;
import cutline.checker.record.Loss;
import cutline.checker.record.Names;
import cutline.checker.record.Operation;
import cutline.checker.record.OwedReading;
import cutline.checker.record.Picture;
import cutline.checker.record.Reading;
import cutline.checker.record.SkippedSecond;
import cutline.checker.record.Times;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonTimestamp;

/** What makes the store's history and the cluster's part: lost objects, old copies of either, a clone, a wrong clock. */
public record Timelines(Backups backups, Restores restores, Clients clients, PlannedFaults faults) {
    /** Past the 30 s for which a store's log must stand still before a cluster decides about it. */
    private static final Duration CLONE_LIVES = Duration.ofSeconds(40);

    private static final int MOST_OFFERS_TRIED = 4;
    private static final int CLONES_OWN_WRITES = 50;

    public void deleteImage(Dice dice) {
        BsonTimestamp sound = backups.hourlyForSure().mark().time();
        String image = Objects.requireNonNull(backups.fullForSure().backup());
        sleepUninterruptibly(dice.seconds(0, 4));
        faults.nemesis().alone("DELETED_IMAGE", false, () -> {
            Instant from = Instant.now();
            recover(Loss.Kind.DELETED_IMAGE, from, sound, faults.deleteImage(image, dice), dice);
        });
    }

    public void putBucketBack(Dice dice) {
        BsonTimestamp saved = backups.hourlyForSure().mark().time();
        terminal().awaitIdle();
        Runnable putBack = faults.saveBucket();
        goOn(dice);
        faults.nemesis().resting(() -> {
            Instant from = Instant.now();
            putBack.run();
            recover(Loss.Kind.OLD_BUCKET, from, saved, List.of(), dice);
        });
    }

    public void putDisksBack(Dice dice) {
        terminal().awaitIdle();
        faults.nemesis().resting(() -> {
            clients.close();
            Runnable putBack = faults.saveDisks(dice);
            clients.start();
            BsonTimestamp stored = goOn(dice).mark().time();
            clients.close();
            Instant from = Instant.now();
            putBack.run();
            history().add(new Era(restores.camera().now().mark()));
            clients.start();
            terminal()
                    .until(
                            "a take-over to be asked for",
                            () -> terminal().run("status"),
                            status -> status.json().toJson().contains("init --take-over"));
            terminal().insist("init", "--take-over");
            recover(Loss.Kind.OLD_DISKS, from, stored, List.of(), dice);
        });
    }

    /** The steps that follow run while cluster time stands still. */
    public void jumpClock(Dice dice) {
        ClockJump jump = faults.jumpClock(dice);
        // Past the 5 s by which clocks may differ.
        Instant passed = jump.at().plusSeconds(20);
        backups.hourlyForSure();
        Key key = new Key(Names.PARCELS, 0);
        for (Instant second : List.of(passed, jump.to().minus(dice.seconds(30, 60)))) {
            String time = second.truncatedTo(ChronoUnit.SECONDS).toString();
            history()
                    .add(new SkippedSecond(
                            terminal().run("get", key.namespace(), "--id", Ids.typed(key), "--time", time)));
        }
    }

    /** The clone has the store's keys. Its commands are kept out of the history, whose rules are about the original. */
    public void startClone(Dice dice) {
        String backup = Objects.requireNonNull(backups.hourlyForSure().backup());
        clients.close();
        try (Sandbox clone = faults.cloneCluster();
                History own = new History(clone.logs().resolve("history.log"))) {
            clients.start();
            Instant ends = Instant.now().plus(CLONE_LIVES);
            Database database =
                    new Database(clone.cluster().client(), restores.database().megabytes());
            Writer writer = new Writer(database, 0, null, dice);
            IntStream.range(0, CLONES_OWN_WRITES).forEach(_ -> writer.writeAny());
            clone.startAgents(member -> AgentSpec.beside(member).withArguments("--listen", "off"));
            Set<Long> agents =
                    clone.agents().stream().map(agent -> agent.handle().pid()).collect(Collectors.toSet());
            Terminal staging = terminal().at(clone.cli(), own);
            List<Command> forbidden = new ArrayList<>();
            while (Instant.now().isBefore(ends)) {
                forbidden.add(staging.run("backup"));
                forbidden.add(staging.run("restore", "--backup", backup, "--yes"));
                forbidden.add(staging.run("delete", backup, "--yes"));
                forbidden.add(staging.run("prune"));
            }
            history().add(new CloneVisit(agents, forbidden));
            faults.nemesis().resting(() -> restoreInto(staging, database));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void restoreInto(Terminal staging, Database database) {
        Picture target = restores.camera().now();
        restores.awaitRestorable(target);
        String time = Times.spell(target.mark().time());
        Operation restore = staging.follow(
                staging.run(staging.withStore("--from", "restore", "--time", time, "--yes", "--no-undo")), false);
        history().add(new Elsewhere(restore, target, new Camera(database, history()).nowOffTheRecord()));
    }

    /** Makes the history that will be lost, and returns its last backup. */
    private Picture goOn(Dice dice) {
        switch (dice.below(3)) {
            case 0 -> backups.full();
            case 1 -> restores.whole(dice.pick(restores.methods()), dice);
            default -> sleepUninterruptibly(dice.seconds(2, 20));
        }
        Picture last = backups.hourlyForSure();
        terminal().awaitIdle();
        return last;
    }

    /** The next backup that is done must be readable, and after {@code verify} so must every time that is still listed. */
    private void recover(Loss.Kind kind, Instant from, BsonTimestamp after, List<String> objects, Dice dice) {
        Picture next = backups.hourlyForSure();
        history()
                .add(new OwedReading(
                        "the first backup after " + kind, backups.auditor().export(next.mark(), false)));
        terminal().run("verify");
        terminal().awaitIdle();
        history().add(new Loss(kind, from, Instant.now(), after, next.mark().time(), objects));
        dice.shuffled(restores.camera().album()).stream()
                .map(Picture::mark)
                .filter(mark -> !Times.isBefore(mark.time(), after)
                        && Times.isBefore(mark.time(), next.mark().time()))
                .limit(MOST_OFFERS_TRIED)
                .forEach(mark -> {
                    Reading reading = backups.auditor().export(mark, dice.oneIn(3));
                    Command list = terminal().insist("list");
                    if (list.listsRestorable(mark.time())) {
                        history().add(new OwedReading("it is listed after " + kind, reading));
                    }
                });
    }

    private Terminal terminal() {
        return backups.terminal();
    }

    private History history() {
        return backups.history();
    }
}
