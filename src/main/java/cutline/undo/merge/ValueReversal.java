package cutline.undo.merge;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * One damaged value, and what has happened to it since. The rules, in order:
 *
 * <ol>
 *   <li>A value whose writes cancel out has no damage, until an undo or a restore takes back only some of them.
 *   <li>A counter has the damage subtracted, once.
 *   <li>A value that is already as it was is left alone. So is one that an earlier undo put back, unless the damage has returned.
 *   <li>One that nothing has written since gets its old bytes back.
 *   <li>One that has been a subdocument throughout goes field by field. An array is one value.
 *   <li>Any other is kept, and listed.
 * </ol>
 */
final class ValueReversal {
    private final List<String> path;
    private final RawValue original;
    private final RawValue damaged;
    private final FieldSelection selection;
    private final boolean chosen;

    /** Its damaged fields, by name. They are found when first needed, which for most documents is never. */
    private @Nullable Map<String, ValueReversal> parts;

    /** Null unless it is a named counter, and has been a number throughout. */
    private @Nullable CounterDamage counter;

    private BigDecimal addedByUndos = BigDecimal.ZERO;
    private RawValue latest;
    private boolean cancelsOut;
    private boolean writtenByClient;
    private boolean undoneEarlier;
    private boolean onlyPartsUndone = true;
    private boolean divisible = true;

    private ValueReversal(List<String> path, RawValue original, RawValue damaged, FieldSelection selection) {
        this.path = path;
        this.original = original;
        this.damaged = damaged;
        this.selection = selection;
        this.chosen = selection.covers(path);
        this.latest = damaged;
        this.cancelsOut = original.equals(damaged);
        this.counter = chosen && selection.isCounter(path)
                ? CounterDamage.between(original, damaged).orElse(null)
                : null;
    }

    /** Null if nothing that is chosen differs, or is watched. */
    static @Nullable ValueReversal of(
            List<String> path, RawValue original, RawValue damaged, FieldSelection selection) {
        return (!original.equals(damaged) || selection.watches(path)) && selection.touches(path)
                ? new ValueReversal(path, original, damaged, selection)
                : null;
    }

    ValueReversal copy() {
        ValueReversal copy = new ValueReversal(path, original, damaged, selection);
        copy.parts = parts == null ? null : new LinkedHashMap<>(Maps.transformValues(parts, ValueReversal::copy));
        copy.counter = counter;
        copy.addedByUndos = addedByUndos;
        copy.latest = latest;
        copy.cancelsOut = cancelsOut;
        copy.writtenByClient = writtenByClient;
        copy.undoneEarlier = undoneEarlier;
        copy.onlyPartsUndone = onlyPartsUndone;
        copy.divisible = divisible;
        return copy;
    }

    void keepWhole() {
        divisible = false;
    }

    void noteWrite(RawValue after, Author author) {
        if (author == Author.RESTORE) {
            // Even one that it leaves equal: increments may have brought it to its old value by chance.
            forgetCounters();
        }
        if (after.equals(latest)) {
            return;
        }
        cancelsOut &= author == Author.CLIENT || author == Author.RELAPSE;
        switch (author) {
            case UNDO, PARTIAL_UNDO, OVERLAPPING_UNDO -> noteUndo(after, author);
            case CLIENT, RELAPSE, RESTORE -> noteClient(after, author != Author.CLIENT);
            case INDIRECT_UNDO -> {
                noteClient(after, true);
                counter = null;
            }
        }
        latest = after;
        Map<String, ValueReversal> damagedParts = parts();
        Map<String, RawValue> fields = laterFields(after);
        if (fields == null) {
            divisible = false;
        } else {
            damagedParts.forEach((name, part) -> part.noteWrite(fields.getOrDefault(name, RawValue.MISSING), author));
        }
    }

    private void forgetCounters() {
        counter = null;
        parts().values().forEach(ValueReversal::forgetCounters);
    }

    private void noteClient(RawValue after, boolean relapse) {
        boolean inDoubt = relapse && undoneEarlier;
        writtenByClient = true;
        undoneEarlier &= !inDoubt;
        counter = CounterDamage.isCountable(after) && !inDoubt ? counter : null;
    }

    private void noteUndo(RawValue after, Author author) {
        Optional<CounterDamage> change = counter == null ? Optional.empty() : CounterDamage.between(latest, after);
        if (counter == null || change.isEmpty()) {
            counter = null;
            undoneEarlier = after.equals(original);
            return;
        }
        // A double is rounded, so its change need not be exactly the damage.
        boolean subtracted = knowsWhatIsLeft() && counter.plus(addedByUndos).isSubtractedBy(latest, after);
        onlyPartsUndone &= author == Author.PARTIAL_UNDO;
        addedByUndos = addedByUndos.add(change.get().amount());
        undoneEarlier = author != Author.OVERLAPPING_UNDO
                && (subtracted || addedByUndos.add(counter.amount()).signum() == 0);
    }

    private boolean knowsWhatIsLeft() {
        return onlyPartsUndone || addedByUndos.signum() == 0;
    }

    RawValue merge(RawValue live, List<String> kept) {
        if (cancelsOut) {
            return live;
        }
        boolean untouched = !writtenByClient && latest.equals(damaged) && live.equals(damaged);
        if (untouched && chosen) {
            return original;
        }
        if (counter != null && !undoneEarlier && knowsWhatIsLeft() && CounterDamage.isCountable(live)) {
            return counter.plus(addedByUndos).subtractFrom(live).orElseGet(() -> keep(live, kept));
        }
        // A counter can be at its old value by chance, so a document that holds one is judged by its fields.
        boolean asItWas = live.equals(original);
        if (asItWas && !selection.hasCounterAtOrInside(path)) {
            return live;
        }
        Map<String, ValueReversal> damagedParts = parts();
        Map<String, RawValue> fields = laterFields(live);
        if (fields != null) {
            return mergeFields(damagedParts, live, fields, kept);
        }
        // It can be at the damaged value by chance too.
        if (asItWas || (undoneEarlier && (counter != null || !live.equals(damaged)))) {
            return live;
        }
        return untouched && isArray() ? original : keep(live, kept);
    }

    /** Only an array goes back whole for the sake of a chosen field inside it. */
    private boolean isArray() {
        return isArrayOrVacant(original) && isArrayOrVacant(damaged);
    }

    private static boolean isArrayOrVacant(RawValue value) {
        return value.type() == BsonType.ARRAY || value.isVacant();
    }

    Stream<List<String>> paths() {
        return parts().isEmpty() ? Stream.of(path) : parts().values().stream().flatMap(ValueReversal::paths);
    }

    private RawValue keep(RawValue live, List<String> kept) {
        kept.add(String.join(".", path));
        return live;
    }

    private RawValue mergeFields(
            Map<String, ValueReversal> damagedParts, RawValue live, Map<String, RawValue> fields, List<String> kept) {
        Map<String, RawValue> values = new LinkedHashMap<>(fields);
        damagedParts.forEach((name, part) ->
                values.put(name, part.merge(fields.getOrDefault(name, RawValue.MISSING), kept)));
        if (values.values().stream().allMatch(RawValue::isMissing)) {
            if (live.isVacant()) {
                return live;
            } else if (original.type() != BsonType.DOCUMENT && !fields.isEmpty()) {
                return original;
            }
        }
        return RawValue.ofFields(values.size() == fields.size() ? values : withReturningInPlace(values, fields));
    }

    /** Field order is data. One that returns stands after the one that it used to follow. */
    private Map<String, RawValue> withReturningInPlace(Map<String, RawValue> values, Map<String, RawValue> live) {
        ListMultimap<Optional<String>, String> following = ArrayListMultimap.create();
        Optional<String> anchor = Optional.empty();
        for (String name :
                Optional.ofNullable(original.fields()).orElse(Map.of()).keySet()) {
            if (live.containsKey(name)) {
                anchor = Optional.of(name);
            } else {
                following.put(anchor, name);
            }
        }
        Stream<String> order = Stream.concat(
                following.get(Optional.empty()).stream(),
                live.keySet().stream()
                        .flatMap(name -> Stream.concat(Stream.of(name), following.get(Optional.of(name)).stream())));
        Map<String, RawValue> ordered = new LinkedHashMap<>();
        order.forEach(name -> ordered.put(name, values.getOrDefault(name, RawValue.MISSING)));
        return ordered;
    }

    private Map<String, ValueReversal> parts() {
        if (parts != null) {
            return parts;
        }
        Map<String, ValueReversal> found = new LinkedHashMap<>();
        // A scalar had none of the chosen fields, and is gone already.
        Map<String, RawValue> before = chosen || original.type().isContainer() ? original.fields() : Map.of();
        Map<String, RawValue> after = fieldsOf(damaged);
        if (before == null || after == null) {
            divisible = false;
        } else {
            for (String name : Sets.union(before.keySet(), after.keySet())) {
                RawValue was = before.getOrDefault(name, RawValue.MISSING);
                RawValue became = after.getOrDefault(name, RawValue.MISSING);
                ValueReversal part =
                        was.equals(became) && !selection.watchesAny() ? null : of(pathTo(name), was, became, selection);
                if (part != null) {
                    found.put(name, part);
                }
            }
        }
        parts = found;
        return found;
    }

    private List<String> pathTo(String name) {
        return ImmutableList.<String>builder().addAll(path).add(name).build();
    }

    /** On the way to a chosen field, a missing or null subdocument is an empty one, so that only that field is taken back. */
    private @Nullable Map<String, RawValue> fieldsOf(RawValue value) {
        return value.isVacant() && !chosen ? Map.of() : value.fields();
    }

    /** But a client that has removed the subdocument since has written all of it. */
    private @Nullable Map<String, RawValue> laterFields(RawValue value) {
        boolean removedByClient = value.isVacant() && (writtenByClient || !value.equals(latest));
        return divisible && !removedByClient ? fieldsOf(value) : null;
    }
}
