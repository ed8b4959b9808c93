package cutline.checker.act;

import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.record.Biography;
import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.Key;
import cutline.checker.record.Mark;
import cutline.checker.record.Names;
import cutline.checker.record.Picture;
import cutline.checker.record.Reading;
import cutline.checker.record.State;
import cutline.checker.record.Times;
import cutline.lab.sandbox.Folders;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A second person, who only reads: status, list, get, export, history and verify, whatever else is going on. */
public final class Auditor implements AutoCloseable {
    private final Terminal terminal;
    private final Camera camera;
    private final History history;
    private final Path folder;
    private final Loops loops = new Loops();

    public Auditor(Terminal terminal, Camera camera, History history, Path folder) {
        this.terminal = terminal;
        this.camera = camera;
        this.history = history;
        this.folder = folder;
    }

    public void start(Dice dice) {
        Dice glances = dice.split();
        loops.repeat(() -> glances.seconds(2, 5), () -> terminal.run("status"));
        loops.repeat(() -> dice.seconds(0, 1), () -> audit(dice));
    }

    /** With no fault left and no cluster, each of these must get its answer from the store. */
    public void readStoreAlone(Picture last, Dice dice) {
        terminal.insist(terminal.withStore("--from", "list"));
        terminal.until(
                "a verify of the store alone",
                () -> terminal.run(terminal.withStore("--from", "verify")),
                verify -> verify.succeeded() || namesOnlyObjects(verify));
        terminal.until("an export from the store alone", () -> export(last.mark(), true), Reading::isAnswer);
        terminal.until("a get from the store alone", () -> get(last.mark(), anyKey(dice), true), Reading::isAnswer);
    }

    /** An image that the run deleted may not have expired yet. The rules object to any other damaged object. */
    private static boolean namesOnlyObjects(Command verify) {
        return !verify.rows("damaged").isEmpty()
                && verify.json().getArray("damagedRecords").isEmpty();
    }

    Reading export(Mark mark, boolean fromStore) {
        Census census = new Census();
        Command command = export(Times.spell(mark.time()), fromStore, census);
        return history.add(
                new Reading(command, mark, mark.covers(), census.state().only(mark.covers())));
    }

    /** For a time at which no snapshot was read. */
    Optional<State> exportUnpictured(String time) {
        Census census = new Census();
        return export(time, false, census).succeeded() ? Optional.of(census.state()) : Optional.empty();
    }

    @Override
    public void close() {
        loops.close();
    }

    private void audit(Dice dice) {
        boolean fromStore = dice.oneIn(3);
        Command list = run(fromStore, "list");
        List<Picture> album = camera.album();
        // Now and then a time that may be too new or too old, which must be refused or right.
        List<Picture> listed = Stream.concat(
                        Stream.of(album.getLast(), album.getFirst()),
                        album.stream()
                                .filter(picture ->
                                        list.listsRestorable(picture.mark().time())))
                .toList();
        Key key = anyKey(dice);
        switch (dice.below(6)) {
            case 0 -> run(fromStore, "verify");
            case 1 -> {
                Command versions = run(fromStore, "history", key.namespace(), "--id", Ids.typed(key));
                history.add(new Biography(key, list, versions, run(fromStore, "list")));
            }
            default -> {
                get(dice.pick(listed).mark(), key, fromStore);
                export(dice.pick(listed).mark(), fromStore);
            }
        }
    }

    private Command export(String time, boolean fromStore, Census into) {
        Path dump = Folders.createTemporary(folder, "export");
        Command command = run(fromStore, "export", "--time", time, "--out", dump.toString());
        if (command.succeeded()) {
            into.addDump(dump);
        }
        Folders.delete(dump);
        return command;
    }

    private Reading get(Mark mark, Key key, boolean fromStore) {
        Command command =
                run(fromStore, "get", key.namespace(), "--id", Ids.typed(key), "--time", Times.spell(mark.time()));
        Census census = new Census();
        if (command.succeeded()) {
            census.add(key.namespace(), command.json());
        }
        return history.add(new Reading(command, mark, key::equals, census.state()));
    }

    private Command run(boolean fromStore, String... arguments) {
        return terminal.run(fromStore ? terminal.withStore("--from", arguments) : arguments);
    }

    private static Key anyKey(Dice dice) {
        return new Key(dice.pick(Names.BUSY), dice.below(Writer.HOT_KEYS));
    }
}
