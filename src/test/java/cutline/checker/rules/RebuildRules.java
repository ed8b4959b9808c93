package cutline.checker.rules;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import cutline.checker.record.Command;
import cutline.checker.record.ConfigRebuilt;
import cutline.checker.record.History;
import cutline.checker.record.Rebuilt;
import cutline.checker.record.Times;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonTimestamp;

/** A rebuild may lose only what the lost shard wrote after the time that it names, and must list what that tears. */
record RebuildRules(History history, Verdict verdict) {
    void check() {
        history.all(Rebuilt.class).stream()
                .filter(each -> each.operation().isDone())
                .forEach(this::check);
        history.all(ConfigRebuilt.class).forEach(this::check);
    }

    private void check(ConfigRebuilt rebuilt) {
        List<String> wrong = new ArrayList<>(rebuilt.inconsistencies());
        Sets.difference(rebuilt.acknowledged(), Set.copyOf(rebuilt.found())).forEach(id -> wrong.add(id + " is lost"));
        if (Set.copyOf(rebuilt.found()).size() != rebuilt.found().size()) {
            wrong.add("a document is there twice");
        }
        rebuilt.copied().forEach(shard -> wrong.add(shard + " was copied"));
        verdict.requireNone(Promise.CONFIG_REBUILD, wrong, rebuilt);
    }

    private void check(Rebuilt rebuilt) {
        Command result = rebuilt.operation().outcome();
        BsonTimestamp end = Times.parse(result.text("time"));
        Set<Set<String>> listed = result.rows("torn").stream()
                .map(torn -> Command.rows(torn, "documents").stream()
                        .map(document -> Command.text(document, "id"))
                        .collect(Collectors.toSet()))
                .collect(Collectors.toCollection(HashSet::new));

        List<String> wrong = new ArrayList<>();
        for (Rebuilt.Sent write : rebuilt.sent()) {
            Set<String> kept =
                    write.ids().stream().filter(rebuilt.found()::containsKey).collect(Collectors.toSet());
            boolean isWhole = kept.size() == write.ids().size();
            BsonTimestamp by = write.by();
            if (!isWhole && by != null && !(write.mayBeOnLost() && Times.isBefore(end, by))) {
                wrong.add(write + " is lost");
            }
            if (!isWhole && !kept.isEmpty() && !listed.remove(kept)) {
                wrong.add(write + " is torn, and not listed with " + kept);
            }
        }
        listed.forEach(ids -> wrong.add(ids + " is listed, and not torn"));
        Maps.filterValues(rebuilt.found(), times -> times != 1)
                .forEach((id, times) -> wrong.add(id + " was applied " + times + " times"));
        rebuilt.counted().stream()
                .filter(count -> count != rebuilt.trueCount())
                .forEach(count -> wrong.add("a router counted " + count + " of " + rebuilt.trueCount() + " documents"));
        verdict.requireNone(Promise.REBUILD, wrong, rebuilt);
    }
}
