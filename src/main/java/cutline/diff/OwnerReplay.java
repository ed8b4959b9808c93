package cutline.diff;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.PeekingIterator;
import cutline.base.ClusterTime;
import cutline.diff.DocumentNumbers.Numbered;
import cutline.diff.Stretch.Holder;
import cutline.fold.Fold;
import cutline.fold.PostImage;
import cutline.past.CollectionAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Replays every shard's copy of a document side by side, and gives a {@link Write} whenever what its owner held changed. */
final class OwnerReplay extends AbstractIterator<Write> implements Cursor<Write> {
    private static final int HOLDER_BITS = 16;
    private static final byte[] NO_BODY = {};

    private final Cursor<Version> source;
    private final PeekingIterator<Version> versions;
    private final List<Holder> holders;
    private final boolean hasMoves;
    private final Fold fold;
    private final Queue<Write> ready = new ArrayDeque<>();
    private final List<Copy> copies = new ArrayList<>();
    /** By holder, each state that an insert gave the document at the time last applied. A transaction can have several. */
    private final ListMultimap<Integer, byte[]> inserted = ArrayListMultimap.create();

    private List<Copy> owned = List.of();
    private @Nullable Key key;
    private DocumentNumbers numbers = new DocumentNumbers();

    /**
     * What one holder has held since {@code time}.
     *
     * @param madeBy an insert if there was one at that time, and otherwise the last version's kind
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Copy(int holder, ClusterTime time, byte[] bytes, boolean inDoubt, Kind madeBy) {}

    /**
     * @param sorted for each document its {@link #opening}, its images at the fold's start and its later versions, all
     *     {@link #heldBy}; a document with no opening is passed over
     * @param hasMoves whether a document can pass from one of {@code holders} to another without a write
     */
    OwnerReplay(Cursor<Version> sorted, List<Holder> holders, boolean hasMoves, Fold fold) {
        this.source = sorted;
        this.versions = Iterators.peekingIterator(sorted);
        this.holders = holders;
        this.hasMoves = hasMoves;
        this.fold = fold;
    }

    static Version opening(Key key) {
        return new Version(key, ClusterTime.MIN, 0, Kind.DELETE, NO_BODY);
    }

    /** Each holder's versions keep their order. */
    static Version heldBy(Version version, int holder) {
        return new Version(
                version.key(),
                version.time(),
                version.ordinal() << HOLDER_BITS | holder,
                version.kind(),
                version.body());
    }

    /** Of a version from {@link #heldBy}. */
    static int holderOf(Version version) {
        return (int) (version.ordinal() & ((1 << HOLDER_BITS) - 1));
    }

    @Override
    protected @Nullable Write computeNext() {
        while (ready.isEmpty() && (key != null || versions.hasNext())) {
            if (key == null) {
                open(versions.next());
            } else if (versions.hasNext() && versions.peek().key().equals(key)) {
                ClusterTime time = versions.peek().time();
                compareAfterMoves(key, time.previous());
                applyAt(key, time);
                compareAt(key, time, false);
            } else {
                compareAfterMoves(key, fold.time());
                key = null;
            }
        }
        return ready.isEmpty() ? endOfData() : ready.remove();
    }

    @Override
    public void close() {
        source.close();
    }

    private void open(Version first) {
        if (first.time().equals(ClusterTime.MIN)) {
            key = first.key();
            copies.clear();
            numbers = new DocumentNumbers();
            applyAt(first.key(), fold.from());
            owned = ownedAt(fold.from());
        }
    }

    private void applyAt(Key document, ClusterTime time) {
        forgetDropped(time);
        inserted.clear();
        while (versions.hasNext()
                && versions.peek().time().equals(time)
                && versions.peek().key().equals(document)) {
            Version version = versions.next();
            int holder = holderOf(version);
            apply(
                    take(holder),
                    holder,
                    new Version(document, time, version.ordinal() >>> HOLDER_BITS, version.kind(), version.body()));
        }
    }

    private @Nullable Copy take(int holder) {
        for (int i = 0; i < copies.size(); i++) {
            if (copies.get(i).holder() == holder) {
                return copies.remove(i);
            }
        }
        return null;
    }

    private void apply(@Nullable Copy before, int holder, Version version) {
        boolean isDiff = version.kind() == Kind.DIFF;
        if (before == null && isDiff) {
            throw fold.unfounded(version.key(), version.time());
        }
        try {
            PostImage image = PostImage.after(before == null ? null : before.bytes(), version);
            byte[] after = image.copy();
            if (after != null) {
                boolean inDoubt = image.isAmbiguous() || (before != null && isDiff && before.inDoubt());
                if (version.kind() == Kind.INSERT) {
                    inserted.put(holder, after);
                }
                boolean wasInserted = before != null
                        && before.madeBy() == Kind.INSERT
                        && before.time().equals(version.time());
                copies.add(
                        new Copy(holder, version.time(), after, inDoubt, wasInserted ? Kind.INSERT : version.kind()));
            }
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw fold.notUnderstood(version.key(), version.time(), e);
        }
    }

    private void forgetDropped(ClusterTime now) {
        copies.removeIf(copy -> Iterables.any(
                holders.get(copy.holder()).drops(), dropped -> dropped.isAfter(copy.time()) && !dropped.isAfter(now)));
    }

    private List<Copy> ownedAt(ClusterTime time) {
        forgetDropped(time);
        List<Copy> found = new ArrayList<>(1);
        for (Copy copy : copies) {
            if (holders.get(copy.holder()).owns(copy.bytes(), time)) {
                found.add(copy);
            }
        }
        found.sort(Comparator.comparingInt(Copy::holder));
        return found;
    }

    private void compareAfterMoves(Key document, ClusterTime time) {
        if (hasMoves) {
            compareAt(document, time, true);
        }
    }

    private void compareAt(Key document, ClusterTime time, boolean byMove) {
        List<Copy> now = ownedAt(time);
        if (Iterables.any(now, Copy::inDoubt)) {
            throw fold.ambiguous(document, time);
        }
        List<Copy> left = without(owned, now);
        List<Copy> came = without(now, owned);
        boolean twin = owned.size() > 1 || now.size() > 1;
        for (Succession<Copy> each : Succession.of(left, came, Copy::holder)) {
            Copy before = each.before();
            Copy after = each.after();
            Copy last = Objects.requireNonNull(after != null ? after : before);
            Change change = new Change(
                    holders.get(last.holder()),
                    document,
                    time,
                    last.time().equals(time) && !byMove ? last.madeBy() : Kind.IMAGE,
                    before != null && before.holder() != last.holder(),
                    twin,
                    List.copyOf(inserted.get(last.holder())));
            for (Numbered step : numbers.follow(
                    before == null ? null : before.bytes(), after == null ? null : after.bytes(), change)) {
                int holder = Objects.requireNonNull(step.after() != null ? after : before)
                        .holder();
                ready.add(new Write(
                        document,
                        time,
                        holders.get(holder).shard(),
                        step.before(),
                        step.after(),
                        twin,
                        byMove,
                        step.document()));
            }
        }
        owned = now;
    }

    /** @param madeBy an image if no write made it */
    private record Change(
            Holder holder,
            Key key,
            ClusterTime time,
            Kind madeBy,
            boolean changesHolder,
            boolean twin,
            List<byte[]> inserted)
            implements DocumentNumbers.Evidence {
        @Override
        public Object shardKeyOf(byte[] document) {
            return holder.stretch().owners().shardKeyOf(document, time);
        }

        /** Where a shard key changes, Cutline deletes and inserts. */
        @Override
        public boolean isClientsUpdate(byte[] before, byte[] after) {
            if (!changesHolder && madeBy != Kind.INSERT) {
                return madeBy == Kind.DIFF
                        || (madeBy == Kind.REPLACE && !origins().isInUnnotedRestore(collection(), time));
            }
            Key stored = key.in(holder.uuid());
            ShardTime written = new ShardTime(holder.shard(), time);
            if (origins().isCarriedAcross(collection(), stored, written)) {
                // One transaction can take it to another shard and back. With a twin, that may be what it wrote there.
                return changesHolder || !twin;
            }
            // A shard logs a delete and an insert for an update that changes where a reshard will put the document.
            return !changesHolder
                    && Iterables.any(
                            inserted,
                            state -> holder.stretch()
                                    .owners()
                                    .reshards()
                                    .maySeparate(
                                            before,
                                            state,
                                            time,
                                            holder.stretch().log()))
                    && !origins().isInOwnTransaction(stored, written);
        }

        @Override
        public boolean isByCutline() {
            return origins().isByCutline(collection(), key.in(holder.uuid()), new ShardTime(holder.shard(), time));
        }

        private CollectionAt collection() {
            return holder.stretch().collection();
        }

        private WriteOrigins origins() {
            return holder.stretch().log().origins();
        }
    }

    private static List<Copy> without(List<Copy> all, List<Copy> others) {
        List<Copy> rest = new ArrayList<>(all);
        rest.removeIf(one -> Iterables.any(others, other -> Arrays.equals(one.bytes(), other.bytes())));
        return rest;
    }
}
