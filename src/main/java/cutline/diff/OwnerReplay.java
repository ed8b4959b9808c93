package cutline.diff;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import cutline.base.ClusterTime;
import cutline.fold.Fold;
import cutline.fold.PostImage;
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
    private static final int SHARD_BITS = 16;
    private static final byte[] NO_BODY = {};

    private final Cursor<Version> source;
    private final PeekingIterator<Version> versions;
    private final List<String> shards;
    private final List<List<ClusterTime>> drops;
    private final Owners owners;
    private final Fold fold;
    private final Queue<Write> ready = new ArrayDeque<>();
    private final List<Copy> copies = new ArrayList<>();
    private List<Copy> owned = List.of();
    private @Nullable Key key;

    /** What one shard has held since {@code time}. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Copy(int shard, ClusterTime time, byte[] bytes, boolean inDoubt) {}

    /**
     * @param sorted for each document its {@link #opening}, its images at the fold's start and its later versions, all
     *     {@link #onShard}; a document with no opening is passed over
     * @param drops for each of {@code shards}, when it dropped the collection
     */
    OwnerReplay(Cursor<Version> sorted, List<String> shards, List<List<ClusterTime>> drops, Owners owners, Fold fold) {
        this.source = sorted;
        this.versions = Iterators.peekingIterator(sorted);
        this.shards = shards;
        this.drops = drops;
        this.owners = owners;
        this.fold = fold;
    }

    static Version opening(Key key) {
        return new Version(key, ClusterTime.MIN, 0, Kind.DELETE, NO_BODY);
    }

    /** Each shard's versions keep their order. */
    static Version onShard(Version version, int shard) {
        return new Version(
                version.key(), version.time(), version.ordinal() << SHARD_BITS | shard, version.kind(), version.body());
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
            applyAt(first.key(), fold.from());
            owned = ownedAt(fold.from());
        }
    }

    private void applyAt(Key document, ClusterTime time) {
        forgetDropped(time);
        while (versions.hasNext()
                && versions.peek().time().equals(time)
                && versions.peek().key().equals(document)) {
            Version version = versions.next();
            int shard = (int) (version.ordinal() & ((1 << SHARD_BITS) - 1));
            apply(
                    take(shard),
                    shard,
                    new Version(document, time, version.ordinal() >>> SHARD_BITS, version.kind(), version.body()));
        }
    }

    private @Nullable Copy take(int shard) {
        for (int i = 0; i < copies.size(); i++) {
            if (copies.get(i).shard() == shard) {
                return copies.remove(i);
            }
        }
        return null;
    }

    private void apply(@Nullable Copy before, int shard, Version version) {
        boolean isDiff = version.kind() == Kind.DIFF;
        if (before == null && isDiff) {
            throw fold.unfounded(version.key(), version.time());
        }
        try {
            PostImage image = PostImage.after(before == null ? null : before.bytes(), version);
            byte[] after = image.copy();
            if (after != null) {
                boolean inDoubt = image.isAmbiguous() || (before != null && isDiff && before.inDoubt());
                copies.add(new Copy(shard, version.time(), after, inDoubt));
            }
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw fold.notUnderstood(version.key(), version.time(), e);
        }
    }

    private void forgetDropped(ClusterTime now) {
        copies.removeIf(copy -> Iterables.any(
                drops.get(copy.shard()), dropped -> dropped.isAfter(copy.time()) && !dropped.isAfter(now)));
    }

    private List<Copy> ownedAt(ClusterTime time) {
        forgetDropped(time);
        List<Copy> found = new ArrayList<>(1);
        for (Copy copy : copies) {
            if (owners.shardOf(copy.bytes(), time).equals(shards.get(copy.shard()))) {
                found.add(copy);
            }
        }
        found.sort(Comparator.comparingInt(Copy::shard));
        return found;
    }

    private void compareAfterMoves(Key document, ClusterTime time) {
        if (owners.hasMoves()) {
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
        for (Succession<Copy> each : Succession.of(left, came, Copy::shard)) {
            Copy before = each.before();
            Copy after = each.after();
            ready.add(new Write(
                    document,
                    time,
                    shards.get(Objects.requireNonNull(after != null ? after : before)
                            .shard()),
                    before == null ? null : before.bytes(),
                    after == null ? null : after.bytes(),
                    twin,
                    byMove));
        }
        owned = now;
    }

    private static List<Copy> without(List<Copy> all, List<Copy> others) {
        List<Copy> rest = new ArrayList<>(all);
        rest.removeIf(one -> Iterables.any(others, other -> Arrays.equals(one.bytes(), other.bytes())));
        return rest;
    }
}
