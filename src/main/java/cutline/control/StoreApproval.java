package cutline.control;

import cutline.base.Refused;
import cutline.store.StoreAddress;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one store that agents may send documents to. It has a table of its own, which only a login that may read every
 * document can write. An operator can rewrite the settings, and could otherwise have a backup sent to any bucket.
 */
public final class StoreApproval {
    private final Rows<Approved> rows;
    private final BooleanSupplier hasLogins;
    private boolean begun;

    /** {@code store} is null until the first {@code init}. */
    public record Approved(@Nullable StoreAddress store) {}

    public StoreApproval(Table table, BooleanSupplier hasLogins) {
        this.hasLogins = hasLogins;
        this.rows = new Rows<>(table, "store", Approved.class);
    }

    /** Writes nothing if the store is approved already, so any login may repeat it. */
    public void approve(StoreAddress store) {
        Approved wanted = new Approved(store);
        if (!rows.value(Rows.ONLY).equals(Optional.of(wanted))) {
            rows.put(Rows.ONLY, wanted);
        }
    }

    /** Without logins, a cluster that has no approval yet keeps the store that it has. With them, an operator may have named that. */
    public void beginWith(Supplier<Optional<StoreAddress>> current) {
        if (!begun && rows.get(Rows.ONLY).isEmpty() && !hasLogins.getAsBoolean()) {
            rows.insert(Rows.ONLY, new Approved(current.get().orElse(null)));
        }
        begun = true;
    }

    /** For approving a new endpoint alone, which must not approve a bucket that an operator has put into the settings. */
    public void requireFolderOf(StoreAddress store) {
        if (!isApproved(approved ->
                approved.bucket().equals(store.bucket()) && approved.prefix().equals(store.prefix()))) {
            throw new Refused("the settings name " + store + ", which has not been approved; give --store too");
        }
    }

    public boolean allows(StoreAddress store) {
        return isApproved(store::equals);
    }

    private boolean isApproved(Predicate<StoreAddress> matches) {
        return rows.value(Rows.ONLY)
                .map(row -> row.store() != null && matches.test(row.store()))
                .orElseGet(() -> !hasLogins.getAsBoolean());
    }
}
