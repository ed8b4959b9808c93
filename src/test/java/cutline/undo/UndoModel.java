package cutline.undo;

import cutline.bson.RawDocument;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * The manual's rules, said as simply as they can be: over decoded documents, with every state at hand.
 *
 * @param bad whether only the write after which the price first is 0 counts
 * @param fields top-level names; none means all
 * @param counter whether {@code count} is one
 */
record UndoModel(boolean bad, List<String> fields, boolean counter) {
    static final List<UndoModel> KINDS = List.of(
            new UndoModel(false, List.of(), false),
            new UndoModel(true, List.of(), false),
            new UndoModel(false, List.of("price", "fee"), false),
            new UndoModel(true, List.of(), true),
            new UndoModel(false, List.of("name"), true));

    record Expected(@Nullable BsonDocument document, boolean changed, boolean conflict) {}

    static boolean isBad(@Nullable BsonDocument document) {
        return document != null && document.getNumber("price").doubleValue() == 0;
    }

    List<String> counters() {
        return counter ? List.of("count") : List.of();
    }

    /** Each document is judged alone. One can take the place of another that goes, and any other clash is listed. */
    Expected undo(RandomHistory history) {
        BsonDocument live = history.states().getLast();
        List<RandomHistory> open = history.byDocument().stream()
                .filter(own -> undoOne(own).changed() || undoOne(own).conflict())
                .sorted(Comparator.comparing(own -> own.states().getLast() != null))
                .toList();
        if (open.isEmpty()) {
            return new Expected(live, false, false);
        }
        Expected first = undoOne(open.getFirst());
        boolean hasRoom = open.size() == 1
                ? same(live, open.getFirst().states().getLast())
                : open.size() == 2
                        && !first.conflict()
                        && undoOne(open.getLast()).equals(new Expected(null, true, false));
        return hasRoom
                ? new Expected(first.document(), !same(first.document(), live), first.conflict())
                : new Expected(live, false, open.size() > 1 || !same(first.document(), live));
    }

    /** What {@code --deletes} does to one document. */
    static Expected undoDeletes(RandomHistory history) {
        List<@Nullable BsonDocument> states = history.states();
        BsonDocument live = states.getLast();
        for (int step = RandomHistory.IN_SPAN; step > 0; step--) {
            BsonDocument before = states.get(step - 1);
            if (before != null && states.get(step) == null) {
                return states.subList(step, states.size()).stream().allMatch(Objects::isNull)
                        ? new Expected(before, true, false)
                        : new Expected(live, false, !same(before, live));
            }
        }
        return new Expected(live, false, false);
    }

    Expected undoOne(RandomHistory history) {
        List<@Nullable BsonDocument> states = history.states();
        int last = !bad
                ? RandomHistory.IN_SPAN
                : IntStream.rangeClosed(1, RandomHistory.IN_SPAN)
                        .filter(step -> isBad(states.get(step)) && !isBad(states.get(step - 1)))
                        .findFirst()
                        .orElse(-1);
        BsonDocument live = states.getLast();
        BsonDocument then = last < 0 ? null : states.get(bad ? last - 1 : first(states));
        if (last < 0 || (!fields.isEmpty() && (then == null || states.get(last) == null))) {
            return new Expected(live, false, then != null && !same(then, live) && damageCameBack(states, then));
        }
        List<String> kept = new ArrayList<>();
        BsonValue result = merge("", then, new ArrayList<>(states.subList(last, states.size())), kept);
        return new Expected((BsonDocument) result, !same(result, live), !kept.isEmpty());
    }

    /** Whether a document that the span deleted was inserted again with a chosen field as the span had spoiled it. */
    private boolean damageCameBack(List<@Nullable BsonDocument> states, BsonDocument then) {
        BsonDocument deleted = states.subList(0, RandomHistory.IN_SPAN).stream()
                .filter(Objects::nonNull)
                .toList()
                .getLast();
        return IntStream.range(RandomHistory.IN_SPAN + 1, states.size())
                .filter(step -> states.get(step - 1) == null && states.get(step) != null)
                .anyMatch(step -> Stream.concat(fields.stream(), counters().stream())
                        .anyMatch(name -> !same(then.get(name), deleted.get(name))
                                && same(
                                        deleted.get(name),
                                        document(states.get(step)).get(name))));
    }

    /** Chosen fields of a document that is newer than the span go back to its last insert. */
    private int first(List<@Nullable BsonDocument> states) {
        return fields.isEmpty() || states.getFirst() != null
                ? 0
                : IntStream.rangeClosed(1, RandomHistory.IN_SPAN)
                        .filter(step -> states.get(step - 1) == null)
                        .max()
                        .orElseThrow();
    }

    /** {@code since} runs from the damaged value to the live one. */
    private @Nullable BsonValue merge(
            String path, @Nullable BsonValue then, List<@Nullable BsonValue> since, List<String> kept) {
        BsonValue damaged = since.getFirst();
        BsonValue now = since.getLast();
        if (same(then, damaged) || !touchesChosen(path, then, damaged)) {
            return now;
        }
        if (since.stream().allMatch(state -> same(state, damaged)) && (fields.isEmpty() || !path.isEmpty())) {
            return then;
        }
        if (counter && path.equals(".count")) {
            return new BsonInt32(number(now) - number(damaged) + number(then));
        }
        if (then instanceof BsonDocument old && since.stream().allMatch(BsonDocument.class::isInstance)) {
            return mergeFields(path, old, since, kept);
        }
        if (!same(then, now)) {
            kept.add(path);
        }
        return now;
    }

    private BsonDocument mergeFields(
            String path, BsonDocument old, List<@Nullable BsonValue> since, List<String> kept) {
        List<String> order = new ArrayList<>(document(since.getLast()).keySet());
        String previous = null;
        for (String name : old.keySet()) {
            if (!order.contains(name)) {
                order.add(order.indexOf(previous) + 1, name);
            }
            previous = name;
        }
        BsonDocument merged = new BsonDocument();
        for (String name : order) {
            List<@Nullable BsonValue> values = new ArrayList<>();
            since.forEach(state -> values.add(document(state).get(name)));
            BsonValue value = merge(path + "." + name, old.get(name), values, kept);
            if (value != null) {
                merged.put(name, value);
            }
        }
        return merged;
    }

    private boolean touchesChosen(String path, @Nullable BsonValue then, @Nullable BsonValue damaged) {
        List<String> chosen = new ArrayList<>(fields);
        chosen.addAll(counters());
        return fields.isEmpty()
                || chosen.stream()
                        .anyMatch(name -> path.isEmpty()
                                ? !same(
                                        document(then).get(name),
                                        document(damaged).get(name))
                                : path.startsWith("." + name));
    }

    private static BsonDocument document(@Nullable BsonValue value) {
        return Objects.requireNonNull(value).asDocument();
    }

    private static int number(@Nullable BsonValue value) {
        return Objects.requireNonNull(value).asInt32().getValue();
    }

    /** Order and types count. */
    static boolean same(@Nullable BsonValue one, @Nullable BsonValue other) {
        return (one == null || other == null)
                ? one == null && other == null
                : Arrays.equals(bytes(new BsonDocument("", one)), bytes(new BsonDocument("", other)));
    }

    static byte @Nullable [] bytes(@Nullable BsonDocument document) {
        return document == null ? null : RawDocument.of(document).copy();
    }
}
