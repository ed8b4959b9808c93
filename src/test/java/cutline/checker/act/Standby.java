package cutline.checker.act;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.mongodb.client.MongoClient;
import cutline.checker.Dice;
import cutline.checker.record.Command;
import cutline.checker.record.Elsewhere;
import cutline.checker.record.History;
import cutline.checker.record.Mark;
import cutline.checker.record.Operation;
import cutline.checker.record.Picture;
import cutline.checker.record.Seen;
import cutline.checker.record.StandbyAnswer;
import cutline.checker.record.StandbyPause;
import cutline.checker.record.Times;
import cutline.checker.record.Unpromoted;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Sandbox;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.Document;

/**
 * Runs a second cluster as the standby of the first.
 *
 * @param terminal of the standby. Its commands are kept out of the history, whose rules are about the source
 */
public record Standby(Sandbox sandbox, Terminal terminal, Backups backups, Restores restores) {
    private static final int MOST_PROMOTIONS = 6;
    private static final int CACHED_DOCUMENTS = 20;
    private static final int LONGEST_PAUSE_S = 45;

    public void follow() {
        terminal.until(
                "the standby to begin",
                () -> {
                    terminal.run(terminal.withStore("--from", "standby", "--yes"));
                    return state();
                },
                "following"::equals);
    }

    /** For long enough that compaction may replace all that it has seen. */
    public void pause(Dice dice) {
        awaitReached(restores.camera().time());
        Command paused = terminal.insist("standby", "pause");
        sleepUninterruptibly(dice.seconds(LONGEST_PAUSE_S / 3, LONGEST_PAUSE_S));
        Command later = terminal.insist("standby", "pause");
        history()
                .add(new StandbyAnswer(
                        "a horizon that stands still", later.text("horizon").equals(paused.text("horizon")), later));
        terminal.insist("standby", "resume");
        awaitReached(restores.camera().time());
    }

    public void abandon() {
        Command last = terminal.until(
                "the standby to end", () -> terminal.run("standby", "abandon", "--yes"), _ -> state().isEmpty());
        history()
                .add(new StandbyAnswer(
                        "no copies left",
                        requireNonNull(picture().judged()).namespaces().isEmpty(),
                        last));
        startAgain();
    }

    /** Half of the time it has to go back. */
    public void promote(Dice dice) {
        awaitReached(restores.camera().time());
        promote(dice.oneIn(2) ? restores::newestTarget : () -> restores.recentTarget(dice));
        startAgain();
    }

    /** Promotes it to a time at which a collection that it once followed is excluded. */
    public void promoteWithoutExcluded(Dice dice) {
        String namespace = "shop.cache" + dice.below(Integer.MAX_VALUE);
        // No picture may show it, as an export of its time would then differ from it.
        restores.camera().betweenPictures(() -> {
            fill(namespace);
            awaitReached(restores.camera().time());
            restores.terminal().insist("init", "--exclude", namespace);
            backups.fullForSure();
            fill(namespace);
            Picture all = restores.camera().nowOffTheRecord();
            Mark rest = new Mark(
                    all.mark().time(),
                    all.mark().state().only(key -> !key.namespace().equals(namespace)),
                    true);
            awaitReached(rest.time());
            promote(() -> new Picture(rest, requireNonNull(all.judged()).only(name -> !name.equals(namespace)), null));
            restores.database().drop(namespace);
        });
        restores.terminal().insist("init", "--include", namespace);
        startAgain();
    }

    /** The source moves to a copy of its store, while its clients write. */
    public void followAMove() {
        Terminal moved = restores.terminal().withStoreBeside("-moved");
        List<String> copy = Lists.newArrayList(moved.withStore("--to", "copy"));
        Collections.replaceAll(copy, "--endpoint", "--to-endpoint");
        restores.clients().start();
        awaitReached(restores.camera().time());
        moved.insist(copy.toArray(String[]::new));
        moved.insist(moved.withStore("--store", "init"));
        terminal.insist(moved.withStore("--from", "standby", "resume"));
        restores.clients().close();
    }

    /** Asks again after a refusal. The rules judge whether that had a cause. */
    public void promote(Supplier<Picture> targets) {
        for (int tries = 1; ; tries++) {
            Picture target = targets.get();
            String time = Times.spell(target.mark().time());
            Command plan = terminal.run("promote", "--time", time, "--dry-run");
            BsonDocument before = status();
            history()
                    .add(new StandbyAnswer(
                            "a standby that is as it was", standsBy(Command.text(before, "state")), plan));
            Command request = terminal.run("promote", "--time", time, "--yes");
            String state = terminal.until(
                    "the promotion to end", this::state, now -> now.isEmpty() || now.equals("failed") || standsBy(now));
            if (!standsBy(state) || request.succeeded() || tries == MOST_PROMOTIONS) {
                Command outcome = state.isEmpty() ? terminal.awaitEnd(Command.text(before, "id")) : request;
                history()
                        .add(new StandbyAnswer(
                                "no refusal of what was done",
                                request.status() != Command.REFUSED || !outcome.succeeded(),
                                request));
                history().add(new Elsewhere(new Operation(request, outcome, false), target, picture()));
                return;
            }
            history().add(new Unpromoted(target.mark().time(), request, sourceList()));
            awaitReached(target.mark().time());
        }
    }

    /** Like an operator, it allows whatever load the standby asks for. The rules judge whether that had a cause. */
    public void awaitReached(BsonTimestamp time) {
        terminal.until(
                "the standby to reach " + Times.spell(time),
                () -> {
                    BsonDocument status = status();
                    if (Command.text(status, "state").equals("paused")) {
                        history().add(new StandbyPause(status, sourceList()));
                        terminal.run("standby", "resume");
                    }
                    return status;
                },
                status -> status.isString("time") && !Times.isBefore(Times.parse(Command.text(status, "time")), time));
    }

    private Command sourceList() {
        return restores.terminal().insist("list");
    }

    private void startAgain() {
        MongoClient client = sandbox.cluster().client();
        Await.until("the standby to be empty", Terminal.PATIENCE, () -> {
            client.getDatabase("config")
                    .getCollection("databases")
                    .distinct("_id", String.class)
                    .into(new ArrayList<>())
                    .forEach(db -> client.getDatabase(db).drop());
            return true;
        });
        follow();
    }

    private void fill(String namespace) {
        Await.until(
                "documents in " + namespace,
                Terminal.PATIENCE,
                () -> restores.database()
                        .collection(namespace)
                        .insertMany(IntStream.range(0, CACHED_DOCUMENTS)
                                .mapToObj(number -> new Document(Seen.NUMBER, number))
                                .toList())
                        .wasAcknowledged());
    }

    private Picture picture() {
        return new Camera(
                        new Database(
                                sandbox.cluster().client(), restores.database().megabytes()),
                        history())
                .nowOffTheRecord();
    }

    /** Empty unless the cluster is a standby. */
    private BsonDocument status() {
        return terminal.insist("status").part("standby").orElseGet(BsonDocument::new);
    }

    private String state() {
        return Command.text(status(), "state");
    }

    private static boolean standsBy(String state) {
        return state.equals("following") || state.equals("paused");
    }

    private History history() {
        return restores.history();
    }
}
