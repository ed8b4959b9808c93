package cutline.archive;

import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.store.ObjectStore;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A store's withdrawn times. Anyone may change them, by creating their next version. They are apart from the ledger,
 * because agents of an earlier release rewrite that without the fields that they do not know. Retention pays them no
 * heed, so nothing is deleted on their account.
 */
public final class Withdrawals {
    private static final int MOST_SCOPES = 20;

    private final ObjectStore store;
    private final Sequence<Version> versions;

    public record Version(List<Withdrawal> withdrawn) {}

    Withdrawals(ObjectStore store, String folder) {
        this.store = store;
        this.versions = new Sequence<>(store, folder, StoredForm.of(Version.class));
    }

    /** As they are stored, with those of a {@link HeedingStore}. {@link ArchiveView#withdrawn} tells where those with a cause end. */
    public List<Withdrawal> read() {
        return Stream.concat(listIn(versions.lastEvenIfLost()).stream(), HeedingStore.withdrawalsWith(store))
                .distinct()
                .toList();
    }

    /** Those of {@code others} that no version has had. One that this store had, and lacks now, was put back here. */
    public List<Withdrawal> neverSeenOf(List<Withdrawal> others) {
        if (others.isEmpty()) {
            return others;
        }
        List<Withdrawal> seen = store.each(store.list(Archive.WITHDRAWALS + "/"), each -> listAt(each.key())).stream()
                .flatMap(List::stream)
                .distinct()
                .toList();
        return LedgerState.without(
                others,
                other -> seen.stream()
                        .anyMatch(known -> !known.madeAt().isBefore(other.madeAt()) && known.covers(other)));
    }

    private List<Withdrawal> listAt(String key) {
        try {
            return versions.get(versions.indexOf(key)).map(Version::withdrawn).orElse(List.of());
        } catch (Damaged | Refused unreadable) {
            return List.of();
        }
    }

    public void withdraw(Withdrawal withdrawal) {
        withdraw(List.of(withdrawal));
    }

    /** See {@link Sequence#mend}. */
    public void mend() {
        versions.mend();
    }

    public void withdraw(List<Withdrawal> more) {
        update(all -> Stream.concat(all.stream(), more.stream()).distinct().toList());
    }

    /**
     * Withdraws the times that {@code bad} spoils, raises an alert and has its group copied again. False if that was
     * known already, even if an operator has since put the times back.
     *
     * @param only the one {@code DB} or {@code DB.COLLECTION} that is affected; null for anything in the group
     */
    public boolean report(BadHistory bad, @Nullable String only, String reason, Instant now) {
        return report(bad, Withdrawal.Ground.OTHER, only, reason, now);
    }

    public boolean report(BadHistory bad, Withdrawal.Ground ground, @Nullable String only, String reason, Instant now) {
        return reportUnder(Collections.singletonList(only), bad, ground, reason, now);
    }

    /** The same for all the names that a collection has had, in one step. */
    public boolean reportUnder(
            Collection<? extends @Nullable String> names,
            BadHistory bad,
            Withdrawal.Ground ground,
            String reason,
            Instant now) {
        List<Withdrawal> found = names.stream()
                .map(name -> new Withdrawal(bad.after(), ClusterTime.MAX, name, reason, now, bad, ground))
                .distinct()
                .toList();
        return update(all -> Stream.concat(all.stream(), found.stream().filter(each -> !isKnown(each, bad, all)))
                .toList());
    }

    static boolean isKnown(Withdrawal found, BadHistory bad, List<Withdrawal> all) {
        return all.stream()
                .anyMatch(known -> known.cause() != null
                        && known.cause().includes(bad)
                        && found.liesIn(known.only())
                        && (found.isForSingleDocuments() || !known.isForSingleDocuments()));
    }

    /** The same for each of {@code scopes}, or for the whole group if there are too many to list. */
    public void reportEach(BadHistory bad, List<String> scopes, String reason, Instant now) {
        if (scopes.size() > MOST_SCOPES) {
            report(bad, null, reason, now);
        } else {
            scopes.forEach(scope -> report(bad, scope, reason, now));
        }
    }

    /** Puts back the times after {@code since} and up to {@code until}, of the withdrawals that lie in {@code only}. */
    public void reverse(ClusterTime since, ClusterTime until, @Nullable String only) {
        update(all -> reversed(all, since, until, only));
    }

    /** What {@link #reverse} leaves of {@code all}. */
    public static List<Withdrawal> reversed(
            List<Withdrawal> all, ClusterTime since, ClusterTime until, @Nullable String only) {
        return all.stream()
                .flatMap(each -> each.liesIn(only) ? each.without(since, until) : Stream.of(each))
                .distinct()
                .toList();
    }

    /** Drops what was withdrawn for these causes, as for objects that have been put back. */
    public void forget(List<BadHistory> causes) {
        update(all -> LedgerState.without(all, each -> each.cause() != null && causes.contains(each.cause())));
    }

    public void remove(List<Withdrawal> withdrawals) {
        update(all -> LedgerState.without(all, withdrawals::contains));
    }

    /** An end is worked out from the image that mended the history, so it has to be stored before the floor lets that go. */
    public void fixEndsBefore(ClusterTime floor, ArchiveView view) {
        if (view.withdrawnOnRecord().stream().anyMatch(each -> each.cause() != null)) {
            update(all -> all.stream()
                    .map(each -> withEndBefore(floor, each, view))
                    .distinct()
                    .toList());
        }
    }

    private static Withdrawal withEndBefore(ClusterTime floor, Withdrawal stored, ArchiveView view) {
        return Optional.ofNullable(stored.cause())
                .filter(_ -> !stored.isForDamage())
                .flatMap(bad -> view.group(bad.group()).flatMap(bad::mendedAt))
                .filter(mended -> !mended.isAfter(floor))
                .map(mended -> stored.limitedTo(ClusterTime.MIN, mended.previous()))
                .orElse(stored);
    }

    /** Drops those that ended before the floor. One that spoils a kept backup stays, and its end is fixed. */
    public void forgetExpired(ArchiveView view) {
        update(all -> all.stream()
                .flatMap(each -> remainderOf(each, view).stream())
                .distinct()
                .toList());
    }

    private static Optional<Withdrawal> remainderOf(Withdrawal stored, ArchiveView view) {
        BadHistory bad = stored.cause();
        if (bad != null
                && view.group(bad.group()).filter(GroupView::seemsToLackItsLog).isPresent()) {
            return Optional.of(stored);
        }
        Withdrawal ended = ended(stored, view);
        return ended.through().isBefore(view.ledger().floor())
                ? Optional.of(ended)
                        .filter(view::spoilsKeptBackup)
                        .map(over -> new Withdrawal(
                                over.after(),
                                over.through(),
                                over.only(),
                                over.reason(),
                                over.madeAt(),
                                null,
                                over.ground()))
                : Optional.of(stored);
    }

    /** If the group needs a new image, the time after which that must start. */
    public Optional<ClusterTime> imageWantedAfter(GroupView group) {
        return imageWantedAfter(read(), group);
    }

    /** Those that last until the group has a new image, whether or not an operator has put their times back. */
    public List<Withdrawal> awaitingImage(GroupView group) {
        return awaitingImage(read(), group);
    }

    public static List<Withdrawal> awaitingImage(List<Withdrawal> all, GroupView group) {
        return all.stream()
                .filter(each -> each.cause() != null
                        && each.cause().group().equals(group.group().id())
                        && each.cause().mendedAt(group).isEmpty())
                .toList();
    }

    static Optional<ClusterTime> imageWantedAfter(List<Withdrawal> all, GroupView group) {
        return awaitingImage(all, group).stream()
                .map(Withdrawal::cause)
                .filter(Objects::nonNull)
                .map(BadHistory::latest)
                .max(Comparator.naturalOrder());
    }

    /** One with a cause ends at its group's next sound image. A removed shard gets none, and spoils no time after its log. */
    static Withdrawal ended(Withdrawal withdrawal, ArchiveView view) {
        BadHistory bad = withdrawal.cause();
        if (bad == null) {
            return withdrawal;
        }
        ClusterTime end = view.group(bad.group())
                .map(group -> bad.mendedAt(group)
                        .map(ClusterTime::previous)
                        .orElse(group.log().settled()))
                .orElse(ClusterTime.MIN);
        return withdrawal.limitedTo(ClusterTime.MIN, end);
    }

    /** Returns whether anything changed. */
    private boolean update(UnaryOperator<List<Withdrawal>> change) {
        while (true) {
            Optional<Sequence.Numbered<Version>> last = versions.lastEvenIfLost();
            List<Withdrawal> after = change.apply(listIn(last));
            if (after.equals(listIn(last))) {
                return false;
            }
            if (versions.create(last.map(version -> version.index() + 1).orElse(0L), new Version(after))) {
                return true;
            }
        }
    }

    private static List<Withdrawal> listIn(Optional<Sequence.Numbered<Version>> last) {
        return last.map(version -> version.value().withdrawn()).orElse(List.of());
    }
}
