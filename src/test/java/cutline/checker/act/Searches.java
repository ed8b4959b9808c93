package cutline.checker.act;

import cutline.checker.Dice;
import cutline.checker.record.Command;
import cutline.checker.record.Comparison;
import cutline.checker.record.History;
import cutline.checker.record.Key;
import cutline.checker.record.Mark;
import cutline.checker.record.Names;
import cutline.checker.record.Picture;
import cutline.checker.record.Reading;
import cutline.checker.record.Seen;
import cutline.checker.record.Times;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** Runs {@code find} and {@code diff} at pictured times, on the collections that the clients write. */
public record Searches(Terminal terminal, Camera camera, History history) {
    private static final int ROUNDS = 4;

    public void search(Dice dice) {
        for (int round = 0; round < ROUNDS; round++) {
            Command list = terminal.insist("list");
            List<Mark> listed = camera.album().stream()
                    .map(Picture::mark)
                    .filter(mark -> list.listsRestorable(mark.time()))
                    .toList();
            if (!listed.isEmpty()) {
                find(dice.pick(Names.BUSY), dice.pick(listed), dice);
                List<Mark> ends = Stream.of(dice.pick(listed), dice.pick(listed))
                        .sorted(Comparator.comparing(Mark::time))
                        .toList();
                if (Times.isBefore(ends.getFirst().time(), ends.getLast().time())) {
                    diff(dice.pick(Names.BUSY), ends.getFirst(), ends.getLast(), dice);
                }
            }
        }
    }

    /** By a field that only a scan can judge, by {@code _id}, or by a filter that needs the server. */
    private void find(String namespace, Mark mark, Dice dice) {
        int least = anyWrite(mark, dice);
        Key one = new Key(namespace, dice.below(Writer.HOT_KEYS));
        switch (dice.below(4)) {
            case 0 -> find(namespace, mark, "{_id: " + Ids.typed(one) + "}", one::equals, false);
            case 1 -> find(namespace, mark, "{n: {$mod: [7, 3]}}", key -> key.id() % 7 == 3, false);
            default ->
                find(
                        namespace,
                        mark,
                        writtenFrom(least),
                        key -> mark.state().at(key).write() >= least,
                        // Only a server judges a filter under a collation.
                        !namespace.equals(Names.LABELS) && dice.oneIn(2));
        }
    }

    private void find(String namespace, Mark mark, String filter, Predicate<Key> matches, boolean fromStore) {
        String[] typed = {"find", namespace, "--where", filter, "--time", Times.spell(mark.time())};
        Command command = terminal.run(fromStore ? terminal.withStore("--from", typed) : typed);
        Census census = new Census();
        command.rows("documents").forEach(document -> census.add(namespace, document));
        history.add(new Reading(
                command, mark, key -> key.namespace().equals(namespace) && matches.test(key), census.state()));
    }

    private void diff(String namespace, Mark since, Mark until, Dice dice) {
        int least = dice.oneIn(2) ? 0 : anyWrite(until, dice);
        Stream<String> span = Stream.of(
                "diff", namespace, "--since", Times.spell(since.time()), "--until", Times.spell(until.time()));
        Stream<String> where = least == 0 ? Stream.empty() : Stream.of("--where", writtenFrom(least));
        Command command = terminal.run(Stream.concat(span, where).toArray(String[]::new));
        Census before = new Census();
        Census after = new Census();
        for (BsonDocument row : command.rows("documents")) {
            if (row.isDocument("before")) {
                before.add(namespace, row.getDocument("before"));
            }
            if (row.isDocument("after")) {
                after.add(namespace, row.getDocument("after"));
            }
        }
        history.add(new Comparison(
                command, namespace, seen -> seen.write() >= least, since, until, before.state(), after.state()));
    }

    private static String writtenFrom(int least) {
        return "{" + Seen.WRITE + ": {$gte: " + least + "}}";
    }

    private static int anyWrite(Mark mark, Dice dice) {
        int newest = mark.state().documents().values().stream()
                .mapToInt(Seen::write)
                .max()
                .orElse(0);
        return dice.below(newest + 1);
    }
}
