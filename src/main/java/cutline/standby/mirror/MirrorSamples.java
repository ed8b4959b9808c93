package cutline.standby.mirror;

import com.google.common.collect.Iterators;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.bson.Fingerprint;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.Folded;
import cutline.fold.Unfoldable;
import cutline.job.Faults;
import cutline.mongo.Endpoint;
import cutline.mongo.IdSampler;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.store.MissingObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Compares samples of the copies with the fold, both ways. The fold starts from the source's newest base, which the mirror
 * has never read, so this checks that base too.
 */
final class MirrorSamples {
    private static final Duration EVERY = Duration.ofMinutes(1);
    private static final int COLLECTIONS = 4;
    private static final int DOCUMENTS = 16;
    private static final int STRETCH_BYTES = 256 << 10;
    private static final String DISPUTE =
            "the store's newest base differs from the log and from the standby; run 'cutline backup --full' on the source";

    private final MirrorContext context;
    private @Nullable Duration checkedAt;
    private boolean demanded;
    private @Nullable String unreadable;

    /** The copies that agree with the source's log where its newest base does not. They may be the only right ones. */
    private final Set<UUID> disputed = new HashSet<>();

    MirrorSamples(MirrorContext context) {
        this.context = context;
    }

    /** The mirror is not ready until the next comparison, which is due at once. */
    void demand() {
        demanded = true;
    }

    /** A new image has taken the place of the bases that were in dispute. */
    void settleDisputes() {
        disputed.clear();
    }

    Optional<String> due() {
        if (!disputed.isEmpty()) {
            return Optional.of(DISPUTE);
        }
        return Optional.ofNullable(unreadable)
                .map("the store cannot give a sample: "::concat)
                .or(() -> Optional.of("comparing samples with the store").filter(_ -> demanded));
    }

    /** The copies that were found to differ from {@code source} at {@code time}, which they must have reached. */
    List<UUID> checkIfDue(Supplier<List<MirrorCopy>> copies, SourceSpan source, ClusterTime time) {
        if (!demanded && checkedAt != null && context.clock().since(checkedAt).compareTo(EVERY) < 0) {
            return List.of();
        }
        List<MirrorCopy> shuffled = new ArrayList<>(copies.get());
        Collections.shuffle(shuffled);
        unreadable = null;
        List<UUID> wrong = context.heldLease()
                .waiting(() -> shuffled.stream()
                        .filter(copy -> !disputed.contains(copy.uuid()))
                        .limit(COLLECTIONS)
                        .filter(copy -> isWrong(copy.uuid(), sampleOf(copy), source, time))
                        .map(MirrorCopy::uuid)
                        .toList());
        checkedAt = context.clock().uptime();
        demanded = !wrong.isEmpty();
        return wrong;
    }

    /** A base that cannot be read says nothing against the copy, and is no reason to stop following the log. */
    boolean isWrong(UUID collection, Predicate<GroupAt> agrees, SourceSpan source, ClusterTime time) {
        if (compare(() -> agrees.test(source.at(time))).orElse(true)) {
            return false;
        }
        if (!compare(() -> source.fromOldestBase(time).filter(agrees).isPresent())
                .orElse(false)) {
            return true;
        }
        if (disputed.add(collection)) {
            context.heldLease().post(DISPUTE);
        }
        return false;
    }

    private Optional<Boolean> compare(BooleanSupplier comparison) {
        try {
            return Optional.of(comparison.getAsBoolean());
        } catch (Damaged | MissingObject | Unfoldable e) {
            unreadable = Faults.describe(e);
            return Optional.empty();
        }
    }

    private Predicate<GroupAt> sampleOf(MirrorCopy copy) {
        IdSampler sampler = new IdSampler(query -> Endpoint.retrying(() -> {
            BsonDocument find = copy.command("find", "limit", 1);
            find.putAll(query);
            List<byte[]> found = new ArrayList<>();
            context.primary().scan(copy.name().db(), find, found::add);
            return found;
        }));
        List<Key> drawn = sampler.random(DOCUMENTS).stream()
                .map(id -> Key.of(copy.uuid(), SortKey.ofId(id)))
                .toList();
        return source -> agrees(copy, drawn, source);
    }

    private boolean agrees(MirrorCopy copy, List<Key> drawn, GroupAt source) {
        List<Key> sorted = drawn.stream().sorted().toList();
        Key start = drawn.isEmpty() ? Key.first(copy.uuid()) : drawn.getFirst().next();
        return LargeDocuments.inTurnIf(
                source.hasLargeDocuments(sorted),
                context.heldLease()::progressed,
                () -> countHeld(copy, source.lookup(sorted)).equals(OptionalInt.of(sorted.size()))
                        && stretches(source, start).stream()
                                .allMatch(range ->
                                        countHeld(copy, source.documents(range)).isPresent()));
    }

    /**
     * Where the store's documents show what a copy lacks: from {@code start}, and from an end of some run, as all that follows the
     * start may be dead. They are bounded in stored bytes for the same reason.
     */
    static List<KeyRange> stretches(GroupAt source, Key start) {
        KeyRange whole = KeyRange.of(start.collection());
        List<Key> ends = source.runsFor(whole).stream()
                .flatMap(run -> Stream.of(run.firstKey(), run.lastKey()))
                .filter(whole::contains)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(ends);
        return Stream.concat(Stream.of(start), ends.stream().limit(1))
                .map(from -> source.narrowRange(from, STRETCH_BYTES))
                .toList();
    }

    /** Takes the first few of {@code stored}. Empty unless the copy holds each, byte for byte. */
    private OptionalInt countHeld(MirrorCopy copy, Cursor<Folded> stored) {
        Map<Key, byte[]> ids = new HashMap<>();
        Map<Key, Fingerprint> expected = new HashMap<>();
        try (stored) {
            Iterators.limit(stored, DOCUMENTS).forEachRemaining(document -> {
                ids.put(document.key(), Ids.only(document.bytes()));
                expected.put(document.key(), sumOf(document.bytes()));
            });
        }
        Map<Key, Fingerprint> held = new HashMap<>();
        new CopyReader(context.primary(), copy).visit(ids, (key, document) -> held.put(key, sumOf(document)));
        return held.equals(expected) ? OptionalInt.of(held.size()) : OptionalInt.empty();
    }

    private static Fingerprint sumOf(byte[] document) {
        return Fingerprint.NOTHING.with(RawDocument.of(document), false);
    }
}
