package cutline.undo;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import cutline.base.Parallel;
import cutline.run.KeyRange;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link DamageSurvey} of each of an undo's collections. Making it refuses what any of them would. A survey may hold
 * a routing table, so it keeps few, and makes the others again when they are needed.
 */
public final class Surveys {
    private static final long SMALL_BYTES = 1 << 20;

    private final UndoRequest request;
    private final SurveyBasis basis;
    private final List<Outline> outlines;

    /** @param kept null unless it is the first collection, or has moved */
    private record Outline(
            String name, UUID keyedAs, long bytes, @Nullable DamageSurvey kept) {}

    /**
     * @param keyedAs the UUIDs of the collections' keys, if the undo has settled those
     * @param visitor is given each survey once, from any thread
     */
    Surveys(UndoRequest request, SurveyBasis basis, Map<UUID, String> keyedAs, Consumer<DamageSurvey> visitor) {
        this.request = request;
        this.basis = basis;
        Map<String, UUID> uuids = HashBiMap.create(keyedAs).inverse();
        this.outlines = Parallel.map(SurveyBasis.COLLECTIONS_AT_ONCE, request.namespaces(), name -> {
            DamageSurvey survey = new DamageSurvey(request.of(List.of(name)), basis, uuids.get(name));
            visitor.accept(survey);
            boolean kept = survey.hasMoved() || name.equals(request.namespace());
            return new Outline(
                    name, survey.keyedAs(), survey.bytes(KeyRange.of(survey.keyedAs())), kept ? survey : null);
        });
    }

    /** In the request's order, by the UUID of their keys. */
    Map<UUID, String> collections() {
        return outlines.stream().collect(ImmutableMap.toImmutableMap(Outline::keyedAs, Outline::name));
    }

    /** How much log has to be read, roughly. */
    long bytes() {
        return outlines.stream().mapToLong(Outline::bytes).sum();
    }

    /** Small collections are visited side by side, and a large one alone. */
    void forEach(Predicate<UUID> keyedAs, Consumer<DamageSurvey> visitor) {
        Map<Boolean, List<Outline>> isSmall = outlines.stream()
                .filter(outline -> keyedAs.test(outline.keyedAs()))
                .collect(Collectors.partitioningBy(outline -> outline.bytes() < SMALL_BYTES));
        isSmall.forEach((small, some) -> Parallel.forEach(
                small ? SurveyBasis.COLLECTIONS_AT_ONCE : 1, some, outline -> visitor.accept(survey(outline))));
    }

    /** Divides a plan into at most {@code count} shares. Each has one range of a large collection, and small ones go round. */
    List<PlanShare.Question> questions(int count) {
        ListMultimap<Integer, KeyRange> shares = ArrayListMultimap.create();
        for (Outline outline : outlines) {
            KeyRange whole = KeyRange.of(outline.keyedAs());
            List<KeyRange> ranges = count == 1 || outline.bytes() < SMALL_BYTES
                    ? List.of(whole)
                    : survey(outline).divide(whole, count);
            ranges.forEach(range -> shares.put(shares.size() % count, range));
        }
        List<UUID> collections = List.copyOf(collections().keySet());
        return Multimaps.asMap(shares).values().stream()
                .map(ranges -> new PlanShare.Question(request, basis.horizon(), collections, ranges))
                .toList();
    }

    SplitFinder splitFinder() {
        return splitFinder(Maps.toMap(collections().keySet(), KeyRange::of));
    }

    SplitFinder splitFinder(Map<UUID, KeyRange> ranges) {
        List<DamageSurvey> moved = outlines.stream()
                .flatMap(outline -> Stream.ofNullable(outline.kept()))
                .filter(DamageSurvey::hasMoved)
                .toList();
        return survey(outlines.getFirst()).splitFinder(collections(), moved, ranges);
    }

    boolean knowsTransactions() {
        return survey(outlines.getFirst()).knowsTransactions();
    }

    private DamageSurvey survey(Outline outline) {
        return Objects.requireNonNullElseGet(
                outline.kept(), () -> new DamageSurvey(request.of(List.of(outline.name())), basis, outline.keyedAs()));
    }
}
