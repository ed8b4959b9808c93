package cutline.undo;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import cutline.diff.ShardTime;
import cutline.diff.Write;
import cutline.mongo.FilterJudge;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.undo.DamageSurvey.Found;
import cutline.undo.write.DamagedDocument.Obstacle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns writes that come by key and time into damaged documents. It judges them in batches, as a server may be the judge. */
final class DamageCursor extends AbstractIterator<Found> implements Cursor<Found> {
    private static final int BATCH_WRITES = 1000;
    private static final int BATCH_BYTES = 2 << 20;

    private final DamageRules rules;
    private final Supplier<SetMultimap<Key, ShardTime>> documentRestores;
    private final Cursor<Write> writes;
    private final UndoWrites undoWrites;
    private final Waiting waiting;
    private final Deque<JudgedWrite> judged = new ArrayDeque<>();

    DamageCursor(
            DamageRules rules,
            Supplier<SetMultimap<Key, ShardTime>> documentRestores,
            Cursor<Write> writes,
            UndoWrites undoWrites,
            Waiting waiting) {
        this.rules = rules;
        this.documentRestores = documentRestores;
        this.writes = writes;
        this.undoWrites = undoWrites;
        this.waiting = waiting;
    }

    @Override
    protected @Nullable Found computeNext() {
        while (hasJudged()) {
            Key key = judged.getFirst().write().key();
            // Writes after the erasure are to another document, which then stands for the id.
            Optional<Found> erased = track(key, write -> rules.erased().contains(key, write.time()))
                    .map(found -> new Found(found.document().stoppedBy(Obstacle.ERASED), found.changedAFieldTwice()));
            Optional<Found> damaged = track(key, _ -> true).or(() -> erased);
            if (damaged.isPresent()) {
                return damaged.get();
            }
        }
        return endOfData();
    }

    /** Takes the next writes of {@code key}, for as long as they are {@code wanted}. */
    private Optional<Found> track(Key key, Predicate<Write> wanted) {
        BooleanSupplier hasNext = () -> hasJudged()
                && judged.getFirst().write().key().equals(key)
                && wanted.test(judged.getFirst().write());
        if (!hasNext.getAsBoolean()) {
            return Optional.empty();
        }
        IdTracker tracker = new IdTracker(rules.request(), rules.fields(), rules.earlier(), rules.buckets());
        while (hasNext.getAsBoolean()) {
            tracker.add(judged.removeFirst());
        }
        return tracker.result();
    }

    private boolean hasJudged() {
        if (judged.isEmpty()) {
            waiting.pulse();
            // Changes of shard key may have it read all of the span's transactions.
            judge(waiting.until(this::nextBatch));
        }
        return !judged.isEmpty();
    }

    private List<Write> nextBatch() {
        List<Write> batch = new ArrayList<>();
        for (long bytes = 0; bytes < BATCH_BYTES && batch.size() < BATCH_WRITES && writes.hasNext(); ) {
            Write write = writes.next();
            batch.add(write);
            bytes += write.after() == null ? length(write.before()) : write.after().length;
        }
        return batch;
    }

    private void judge(List<Write> batch) {
        UndoRequest request = rules.request();
        List<Map<ShardTime, UndoState>> undone =
                batch.stream().map(write -> undoWrites.to(write.key())).toList();
        IntPredicate inSpan = i -> request.covers(batch.get(i).time());
        BitSet chosenBefore = matching(rules.where(), batch, inSpan, write -> asQueried(write.before()));
        BitSet chosenAfter = matching(rules.where(), batch, inSpan, write -> asQueried(write.after()));
        BitSet damages =
                startMatching(rules.bad(), batch, i -> batch.get(i).time().isAfter(request.since()));
        Map<String, BitSet> earlier = new HashMap<>();
        rules.earlierBad().forEach((undo, bad) -> {
            // Its filter may raise an error on a document that it did not write, and that may be why it did not.
            IntPredicate mayBeItsDamage = i -> undone.get(i).containsValue(undo)
                    && undo.request().covers(batch.get(i).time());
            earlier.put(undo.id(), startMatching(bad, batch, mayBeItsDamage));
        });
        Buckets buckets = rules.buckets();
        for (int i = 0; i < batch.size(); i++) {
            int place = i;
            Write write = batch.get(i);
            // A bucket that the filter may choose in part is chosen, so that it is listed.
            boolean all = rules.where() == null || (buckets != null && !buckets.isJudgedWhole(write, request.where()));
            judged.add(new JudgedWrite(
                    write,
                    all || chosenBefore.get(i),
                    all || chosenAfter.get(i),
                    damages.get(i),
                    earlier.isEmpty()
                            ? Set.of()
                            : Maps.filterValues(earlier, found -> found.get(place))
                                    .keySet(),
                    mayBeRestores(write, damages.get(i)),
                    undone.get(i).get(write.shardTime())));
        }
    }

    private byte @Nullable [] asQueried(byte @Nullable [] stored) {
        Buckets buckets = rules.buckets();
        return buckets == null || stored == null ? stored : buckets.common(stored);
    }

    /** Finding the restores of single documents reads every transaction. Only counters, second runs, some inserts and a delete need to know. */
    private boolean mayBeRestores(Write write, boolean damages) {
        boolean matters = !rules.request().counters().isEmpty()
                || !rules.earlier().runs().isEmpty()
                || ((damages || write.document() > 0) && write.before() == null)
                || (rules.request().onlyDeletes() && write.after() == null);
        return Iterables.any(rules.restores(), restore -> restore.contains(write.time()))
                || (matters && documentRestores.get().containsEntry(write.key().floor(), write.shardTime()));
    }

    private static BitSet startMatching(@Nullable FilterJudge judge, List<Write> batch, IntPredicate wanted) {
        BitSet starts = matching(judge, batch, wanted, Write::after);
        starts.andNot(matching(judge, batch, wanted, Write::before));
        return starts;
    }

    /** An absent document matches nothing. */
    private static BitSet matching(
            @Nullable FilterJudge judge,
            List<Write> batch,
            IntPredicate wanted,
            Function<Write, byte @Nullable []> side) {
        BitSet matches = new BitSet();
        if (judge != null) {
            int[] asked = IntStream.range(0, batch.size())
                    .filter(i -> side.apply(batch.get(i)) != null && wanted.test(i))
                    .toArray();
            List<byte[]> documents = IntStream.of(asked)
                    .mapToObj(i -> Objects.requireNonNull(side.apply(batch.get(i))))
                    .toList();
            judge.matching(documents).stream().forEach(found -> matches.set(asked[found]));
        }
        return matches;
    }

    private static int length(byte @Nullable [] document) {
        return document == null ? 0 : document.length;
    }

    @Override
    public void close() {
        writes.close();
        undoWrites.close();
    }
}
