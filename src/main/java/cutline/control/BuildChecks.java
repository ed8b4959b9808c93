package cutline.control;

import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.past.DocumentSum;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The cluster's {@link BuildCheck}s. They outlast their restore, and an older agent never looks at them. */
public record BuildChecks(Control control) {
    private static final String PREFIX = "build-check/";
    private static final String SUMS_PREFIX = "build-sums/";

    /** @param name {@code DB.COLLECTION}, as the restore left it */
    public record Built(String name, Fill fill, DocumentSum sum) {}

    public record Sums(List<Built> collections) {}

    /** It may be repeated. */
    public void begin(BuildCheck check, List<Built> collections) {
        sumsRow(check).fix(() -> new Sums(collections));
        rows().insert(check.id(), check);
    }

    /** Empty if the check has just ended. */
    public List<Built> sumsOf(BuildCheck check) {
        return sumsRow(check).value().map(Sums::collections).orElse(List.of());
    }

    /** Those that no fold has judged yet. */
    public List<Row<BuildCheck>> openOf(Group group) {
        return new Rows<>(control.table(), PREFIX + group.id() + "/", BuildCheck.class)
                .list().stream().filter(row -> !row.value().differs()).toList();
    }

    public List<BuildCheck> needingOperator() {
        return rows().list().stream()
                .map(Row::value)
                .filter(BuildCheck::needsOperator)
                .toList();
    }

    /** Empty if the row has changed since it was read. */
    public Optional<Row<BuildCheck>> replace(Row<BuildCheck> seen, BuildCheck next) {
        return rows().replace(seen, next);
    }

    public void update(BuildCheck check, UnaryOperator<BuildCheck> change) {
        rows().update(check.id(), change);
    }

    /** Another fold may have found a difference meanwhile, which stands. */
    public void confirm(BuildCheck check) {
        rows().deleteIf(check.id(), now -> !now.differs());
        forgetSums(check);
    }

    public void accept(BuildCheck check) {
        rows().deleteIf(check.id(), _ -> true);
    }

    public void forgetSums(BuildCheck check) {
        control.table().forDocuments().deleteUnder(sumsRow(check).id(), List.of());
    }

    private Rows<BuildCheck> rows() {
        return new Rows<>(control.table(), PREFIX, BuildCheck.class);
    }

    /** A fill names a store for agents to read, so it lies where an operator cannot write. */
    private LargeRow<Sums> sumsRow(BuildCheck check) {
        return new LargeRow<>(control.table().forDocuments(), SUMS_PREFIX + check.id() + "/", Sums.class);
    }
}
