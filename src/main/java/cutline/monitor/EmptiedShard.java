package cutline.monitor;

import com.google.common.base.Suppliers;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.Coverage;
import cutline.archive.DirtySpan;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.Span;
import cutline.archive.Window;
import cutline.base.ClusterTime;
import cutline.base.Units;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard that is not what it was: its name has passed to another replica set with no removal between, or it came out of a gap in its
 * log nearly empty. The agents copy it as it is, so the newest time restores without its documents.
 *
 * @param isAnotherSet otherwise it is the same replica set
 * @param lastGood the last time before that which can be restored
 * @param bytesThen of its last image before
 * @param bytesNow of its first image since; null until there is one
 * @param cameBack when its log began again
 */
public record EmptiedShard(
        String shard,
        boolean isAnotherSet,
        ClusterTime lastGood,
        long bytesThen,
        @Nullable Long bytesNow,
        Instant cameBack) {
    /** An operator who accepts the loss has nothing to run, so the alert ends by itself. The warning stays. */
    private static final Duration URGENT_FOR = Duration.ofDays(1);

    /** Clients seldom delete so much during one gap. */
    private static final int NEARLY_EMPTY_DIVISOR = 10;

    /** Below this, one ordinary delete can do it. */
    private static final long LEAST_TELLING_BYTES = 1_000_000;

    private record Stretch(Coverage of, Epoch epoch) {
        Stream<Base> images() {
            return of.basesIn(epoch).stream().sorted(Comparator.comparing(Base::time));
        }
    }

    /** Its losses since {@code since}, oldest first. It reads no other shard unless there is one. */
    static List<EmptiedShard> of(GroupView today, LedgerState ledger, Supplier<ArchiveView> store, Instant since) {
        Supplier<ArchiveView> view = Suppliers.memoize(store::get);
        Group group = today.group();
        Stream<Coverage> earlier = ledger.groups().stream()
                .filter(other -> other.shard().equals(group.shard()) && !other.equals(group))
                .flatMap(other -> view.get().group(other.id()).stream())
                .map(GroupView::coverage);
        return group.leads()
                ? List.of()
                : among(
                        Stream.concat(earlier, Stream.of(today.coverage())).toList(),
                        ledger.dirty(),
                        () -> view.get().window(),
                        since);
    }

    static List<EmptiedShard> among(
            List<Coverage> namesakes, List<DirtySpan> restores, Supplier<Window> window, Instant since) {
        List<Stretch> stretches = namesakes.stream()
                .flatMap(group -> group.epochs().stream().map(epoch -> new Stretch(group, epoch)))
                .sorted(Comparator.comparing(stretch -> stretch.epoch().start()))
                .toList();
        List<EmptiedShard> found = new ArrayList<>();
        Stretch before = null;
        for (Stretch next : stretches) {
            boolean hasImage = next.images().findAny().isPresent();
            if (before != null
                    && (hasImage || next.equals(stretches.getLast()))
                    && next.epoch().start().instant().isAfter(since)) {
                between(before, next, restores, window).ifPresent(found::add);
            }
            before = hasImage ? next : before;
        }
        return found;
    }

    static Instant urgentSince(Instant now) {
        return now.minus(URGENT_FOR);
    }

    Finding finding(Instant now) {
        String what = shard + (isAnotherSet ? " came back as another replica set" : " came back nearly empty")
                + " after a gap. Its last good time is " + lastGood.describe() + ". It held " + Units.bytes(bytesThen)
                + " at its last image before, and "
                + (bytesNow == null ? "has not been copied since." : Units.bytes(bytesNow) + " at its first since.");
        String advice =
                "To get its documents back, restore to that time, which discards every later write. See 'A shard rebuilt empty' in docs/routine-changes.md.";
        return cameBack.isAfter(urgentSince(now)) ? Finding.problem(what, advice) : Finding.warning(what, advice);
    }

    private static Optional<EmptiedShard> between(
            Stretch before, Stretch after, List<DirtySpan> restores, Supplier<Window> window) {
        Base then = before.images().toList().getLast();
        Optional<Long> bytesNow = after.images().findFirst().map(Base::rawBytes);
        boolean isAnotherSet = !before.of().group().equals(after.of().group());
        ClusterTime cameBack = after.epoch().start();
        // A restore explains a smaller shard.
        boolean shrank = then.rawBytes() >= LEAST_TELLING_BYTES
                && bytesNow.filter(bytes -> bytes < then.rawBytes() / NEARLY_EMPTY_DIVISOR)
                        .isPresent()
                && restores.stream()
                        .noneMatch(span -> span.until().isAfter(then.time())
                                && span.after().isBefore(cameBack));
        ClusterTime ended = before.epoch().settled().min(cameBack.previous());
        boolean restoredSince = restores.stream()
                .anyMatch(span ->
                        span.only() == null && !span.isOpen() && span.until().isAfter(ended));
        String shard = after.of().group().shard();
        if (!(isAnotherSet || shrank)
                || restoredSince
                || wasAddedAgain(shard, before.epoch().start(), cameBack, window.get())) {
            return Optional.empty();
        }
        return window.get().spans().reversed().stream()
                .filter(span -> !span.from().isAfter(ended))
                .findFirst()
                .map(Span::to)
                .map(last -> new EmptiedShard(
                        shard,
                        isAnotherSet,
                        last.min(ended),
                        then.rawBytes(),
                        bytesNow.orElse(null),
                        cameBack.instant()));
    }

    /** The server removes only a shard that has been drained. */
    private static boolean wasAddedAgain(String shard, ClusterTime from, ClusterTime to, Window window) {
        return window.groups().stream()
                .flatMap(group -> group.epochs().stream())
                .flatMap(epoch -> epoch.shards().stream())
                .anyMatch(member -> member.shard().equals(shard)
                        && member.until().isAfter(from)
                        && !member.until().isAfter(to));
    }
}
