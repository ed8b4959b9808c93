package cutline.owner;

import cutline.archive.Archive;
import cutline.archive.KeptBackup;
import cutline.archive.Withdrawal;
import cutline.archive.Withdrawals;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.Rows;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Withdrawals that the cluster's store has dropped with their times. A copy, or a store that was left, can have those for good. */
final class ExpiredWithdrawals {
    /** That many fit into a row, whatever their reasons. */
    private static final int MOST = 1_000;

    private final Rows<Withdrawals.Version> rows;

    ExpiredWithdrawals(Control control) {
        this.rows = new Rows<>(control.table(), "expired-withdrawals", Withdrawals.Version.class);
    }

    List<Withdrawal> all() {
        return rows.value(Rows.ONLY).map(Withdrawals.Version::withdrawn).orElse(List.of());
    }

    void change(UnaryOperator<List<Withdrawal>> change) {
        rows.update(Rows.ONLY, known -> new Withdrawals.Version(change.apply(known.withdrawn())));
    }

    /** One that has gone though the store still has some of its times was put back by an operator. */
    void note(List<Withdrawal> before, List<Withdrawal> now, Archive archive) {
        if (now.containsAll(before)) {
            return;
        }
        ClusterTime floor = archive.ledger().read().floor();
        List<ClusterTime> kept = archive.keptBackups().read().written().stream()
                .map(KeptBackup::time)
                .toList();
        List<Withdrawal> gone = before.stream()
                .filter(each -> now.stream().noneMatch(left -> isRestOf(each, left))
                        && each.after().isBefore(floor))
                .map(each -> each.limitedTo(ClusterTime.MIN, floor.previous()))
                .filter(each -> !each.isEmpty() && kept.stream().noneMatch(each::wasMadeAbout))
                .toList();
        rows.change(
                Rows.ONLY,
                new Withdrawals.Version(List.of()),
                known -> new Withdrawals.Version(Stream.concat(gone.stream(), known.withdrawn().stream())
                        .distinct()
                        .limit(MOST)
                        .toList()));
    }

    private static boolean isRestOf(Withdrawal earlier, Withdrawal left) {
        return left.madeAt().equals(earlier.madeAt())
                && Objects.equals(left.only(), earlier.only())
                && earlier.covers(left);
    }
}
