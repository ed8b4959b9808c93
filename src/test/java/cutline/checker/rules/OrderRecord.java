package cutline.checker.rules;

import com.google.common.collect.Sets;
import cutline.checker.record.Order;
import cutline.checker.record.OrderWrite;
import cutline.checker.record.OrderWrite.Kind;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One order after an undo, beside what its client wrote. It must be what the good writes alone would have made of it,
 * except where a conflict is listed.
 *
 * @param found its fields, or none if it is absent
 * @param conflict the reason that is listed for it, if any
 */
record OrderRecord(
        int number,
        List<OrderWrite> sent,
        Map<String, Object> found,
        @Nullable String conflict,
        boolean counter) {
    /** No orphan and no busy client is an excuse. */
    private static final Set<String> RIVALS = Set.of("written since", "deleted since");

    /** Whether an acknowledged good write is missing, or any is there twice. */
    boolean lostAWrite() {
        if (sent.stream().anyMatch(write -> write.kind() == Kind.DELETE && write.acknowledged())) {
            return !found.isEmpty();
        }
        if (found.isEmpty() && sent.stream().anyMatch(write -> write.kind() == Kind.DELETE)) {
            return false;
        }
        List<?> trail = trail();
        return trail.stream().distinct().count() < trail.size()
                || sent.stream()
                        .anyMatch(write ->
                                write.kind() == Kind.UPDATE && write.acknowledged() && !trail.contains(write.id()));
    }

    /** The trail tells whether an update with no answer was made. Any other such write may have gone either way. */
    Optional<String> objection(Instant firstAsked) {
        Set<OrderWrite> doubtful = sent.stream()
                .filter(write -> !write.acknowledged() && (write.kind() != Kind.UPDATE || found.isEmpty()))
                .collect(Collectors.toSet());
        List<Optional<String>> objections = Sets.powerSet(doubtful).stream()
                .map(assumed -> sent.stream()
                        .filter(write ->
                                write.acknowledged() || assumed.contains(write) || trail().contains(write.id()))
                        .toList())
                .map(made -> new OrderRecord(number, made, found, conflict, counter).objectionIfAllWereMade(firstAsked))
                .toList();
        return objections.contains(Optional.empty()) ? Optional.empty() : objections.getFirst();
    }

    private Optional<String> objectionIfAllWereMade(Instant firstAsked) {
        List<OrderWrite> rivals = rivals();
        if (conflict == null) {
            boolean asItWas = found.isEmpty() && Order.isMissingAtFirst(number);
            if (!asItWas && rivals.stream().anyMatch(write -> write.answered().isBefore(firstAsked))) {
                return Optional.of("was written since the damage, but is not listed");
            }
            Map<String, Object> good = replay(write -> !write.isBad());
            boolean same = List.copyOf(good.entrySet()).equals(List.copyOf(found.entrySet()));
            return same ? Optional.empty() : Optional.of("is not listed, and should be " + good);
        }
        if (rivals.isEmpty() || !RIVALS.contains(conflict)) {
            return Optional.of("is listed for a reason that its writes do not give");
        }
        boolean wasInserted = damage().orElseThrow().kind() == Kind.BAD_INSERT;
        Map<String, Object> spoiled = replay(_ -> true);
        Map<String, Object> good = wasInserted ? spoiled : replay(write -> !write.isBad());
        boolean stockMayStay = !counter && rivals.stream().anyMatch(write -> write.adds() != 0);
        return Sets.union(good.keySet(), found.keySet()).stream()
                .filter(path -> !Objects.equals(found.get(path), good.get(path)))
                .filter(path -> !(stockMayStay
                        && path.equals(Order.STOCK)
                        && Objects.equals(found.get(path), spoiled.get(path))))
                .findFirst()
                .map(path -> "should have " + path + " " + good.get(path));
    }

    @Override
    public String toString() {
        return "found " + found + ", listed as " + conflict + ", after " + sent;
    }

    private List<?> trail() {
        return (List<?>) found.getOrDefault(Order.TRAIL, List.of());
    }

    private Optional<OrderWrite> damage() {
        return sent.stream().filter(OrderWrite::isBad).findFirst();
    }

    private List<OrderWrite> later() {
        return sent.stream().dropWhile(write -> !write.isBad()).skip(1).toList();
    }

    /** The later writes of something that the damage wrote. */
    private List<OrderWrite> rivals() {
        return later().stream()
                .filter(write -> collides(damage().orElseThrow(), write))
                .toList();
    }

    private boolean collides(OrderWrite bad, OrderWrite good) {
        return switch (bad.kind()) {
            case BAD_INSERT -> good.kind() == Kind.UPDATE;
            case BAD_DELETE -> true;
            default ->
                good.kind() == Kind.DELETE
                        || good.sets().keySet().stream().anyMatch(bad.sets()::containsKey)
                        || (!counter && bad.adds() != 0 && good.adds() != 0);
        };
    }

    private Map<String, Object> replay(Predicate<OrderWrite> counts) {
        Map<String, Object> fields = Order.fields(Order.first(number));
        boolean exists = !Order.isMissingAtFirst(number);
        List<Integer> trail = new ArrayList<>();
        for (OrderWrite write : sent.stream().filter(counts).toList()) {
            fields.putAll(write.sets());
            fields.merge(Order.STOCK, write.adds(), (stock, more) -> (int) stock + (int) more);
            switch (write.kind()) {
                case UPDATE -> trail.add(write.id());
                case BAD_UPDATE -> fields.remove(Order.LABEL);
                case BAD_INSERT -> exists = true;
                case DELETE, BAD_DELETE -> exists = false;
            }
        }
        fields.put(Order.TRAIL, trail);
        return exists ? fields : Map.of();
    }
}
