package cutline.control;

import cutline.base.Refused;
import cutline.store.StoreAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one store that agents may send documents to. It has a table of its own, which only a login that may read every
 * document can write. An operator can rewrite the settings, and could otherwise have a backup sent to any bucket.
 */
public final class StoreApproval {
    private final Rows<Approved> rows;
    private final Rows<Approved> former;
    private final BooleanSupplier hasLogins;
    private boolean begun;

    /**
     * @param store null until the first {@code init}
     * @param leaving the one before, while the settings still name it
     */
    public record Approved(
            @Nullable StoreAddress store, @Nullable StoreAddress leaving) {}

    public StoreApproval(Table table, BooleanSupplier hasLogins) {
        this.hasLogins = hasLogins;
        this.rows = new Rows<>(table, "store", Approved.class);
        this.former = new Rows<>(table, "former/", Approved.class);
    }

    /**
     * Writes nothing if the store is approved already, so any login may repeat it. The one {@code inUse} keeps its approval until
     * {@link #settleOn}, in case the command ends before it has changed the settings.
     */
    public void approve(StoreAddress store, @Nullable StoreAddress inUse) {
        if (!rows.value(Rows.ONLY).map(Approved::store).equals(Optional.of(store))) {
            Optional<StoreAddress> left = Optional.ofNullable(inUse).filter(old -> !old.equals(store) && allows(old));
            left.ifPresent(old -> former.insert(old.describe(), new Approved(old, null)));
            rows.put(Rows.ONLY, new Approved(store, left.orElse(null)));
        }
    }

    /** Ends the approval of the store before, if the settings have got to the new one. */
    public void settleOn(StoreAddress saved) {
        rows.update(Rows.ONLY, row -> saved.equals(row.store()) ? new Approved(saved, null) : row);
    }

    /** Without logins, a cluster that has no approval yet keeps the store that it has. With them, an operator may have named that. */
    public void beginWith(Supplier<Optional<StoreAddress>> current) {
        if (!begun && rows.get(Rows.ONLY).isEmpty() && !hasLogins.getAsBoolean()) {
            rows.insert(Rows.ONLY, new Approved(current.get().orElse(null), null));
        }
        begun = true;
    }

    /** For approving a new endpoint alone, which must not approve a bucket that an operator has put into the settings. */
    public void requireFolderOf(StoreAddress store) {
        if (!isApproved(store::isSameFolder)) {
            throw new Refused("the settings name " + store + ", which has not been approved; give --store too");
        }
    }

    public boolean allows(StoreAddress store) {
        return isApproved(store::equals);
    }

    /** Whether it was approved until the cluster left it. Agents may still note the move there. */
    public boolean onceAllowed(StoreAddress store) {
        return former.value(store.describe()).map(Approved::store).equals(Optional.of(store));
    }

    private boolean isApproved(Predicate<StoreAddress> matches) {
        return rows.value(Rows.ONLY)
                .map(row -> Stream.of(row.store(), row.leaving())
                        .filter(Objects::nonNull)
                        .anyMatch(matches))
                .orElseGet(() -> !hasLogins.getAsBoolean());
    }
}
