package cutline.control;

import cutline.archive.Group;
import cutline.base.Fenced;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** One lease per job and group. Each claim raises the token. A lease is for progress; the token is for safety. */
public final class Leases {
    /** How long a lease lasts after its last write, on the database's clock. */
    public static final Duration TERM = Duration.ofSeconds(7);

    private final Rows<Lease> rows;

    Leases(Table table) {
        this.rows = new Rows<>(table, "lease/", Lease.class);
    }

    public static boolean hasExpired(Row<Lease> row) {
        return row.value().isHeld() && row.age().compareTo(TERM) > 0;
    }

    public static boolean isFree(Row<Lease> row) {
        return row.value().state() == Lease.State.RELEASED || hasExpired(row);
    }

    public List<Row<Lease>> all() {
        return rows.list();
    }

    /** A leader polls this, so other jobs' rows are not decoded. */
    public List<Row<Lease>> of(String job) {
        return rows.among(rows.table().list(List.of(rows.prefix())).stream()
                .filter(row -> row.id().endsWith("/" + job))
                .toList());
    }

    public List<Group> groupsHolding(String job) {
        return of(job).stream()
                .filter(row -> row.value().isHeld() && !hasExpired(row))
                .map(row -> row.value().group())
                .toList();
    }

    public Optional<Row<Lease>> get(String job, Group group) {
        return rows.get(name(job, group));
    }

    /** Empty if the lease is held or done, or if another claim won. */
    public Optional<Row<Lease>> claim(String job, Group group, String host, String run) {
        Optional<Row<Lease>> current = get(job, group);
        if (current.isEmpty()) {
            Holder first = new Holder(host, run, 1);
            return rows.insert(
                    name(job, group),
                    new Lease(job, group, Lease.State.HELD, first, null, 0, Progress.NONE, null, null));
        }
        return current.filter(Leases::isFree).flatMap(row -> {
            Holder next = new Holder(host, run, row.value().claimed().token() + 1);
            Lease last = row.value();
            Lease counted = last.isHeld() ? last.expiredAt(row.readAt()) : last;
            return rows.replace(row, counted.claimedBy(next).in(Lease.State.HELD));
        });
    }

    /** Changes a lease, which also renews it. Throws {@link Fenced} unless {@code known}'s claimant still holds it. */
    public Row<Lease> change(Row<Lease> known, UnaryOperator<Lease> change) {
        Lease mine = known.value();
        Optional<Row<Lease>> current = Optional.of(known);
        while (true) {
            Row<Lease> row = current.orElseThrow(() -> new Fenced("the job has ended", 0));
            Holder claimed = row.value().claimed();
            if (!claimed.equals(mine.claimed()) || !row.value().isHeld()) {
                throw new Fenced("the lease has passed on, at token " + claimed.token(), claimed.token());
            }
            Optional<Row<Lease>> written = rows.replace(row, change.apply(row.value()));
            if (written.isPresent()) {
                return written.get();
            }
            current = get(mine.job(), mine.group());
        }
    }

    /** Frees a lease that is finished, or whose holder has stopped. It does nothing if the row has changed. */
    public void reopen(Row<Lease> seen) {
        rows.replace(seen, seen.value().in(Lease.State.RELEASED));
    }

    public void delete(Row<Lease> row) {
        rows.delete(row);
    }

    /** Makes sure that no agent of {@code group} ever begins the job. False if one has claimed it already. */
    public boolean forestall(String job, Group group) {
        Holder nobody = new Holder("", "", 0);
        rows.insert(
                name(job, group), new Lease(job, group, Lease.State.DONE, nobody, null, 0, Progress.NONE, null, null));
        return get(job, group)
                .filter(row -> row.value().claimed().equals(nobody))
                .isPresent();
    }

    Rows<Lease> rows() {
        return rows;
    }

    String prefixOf(Group group) {
        return rows.prefix() + name("", group);
    }

    private static String name(String job, Group group) {
        return group.id() + "/" + job;
    }
}
