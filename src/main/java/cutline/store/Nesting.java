package cutline.store;

import cutline.base.Refused;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/** One store may lie inside another, but not under a name that the format uses: each would read the other's objects as its own. */
public final class Nesting {
    /** The layout in docs/format.md. Of {@code copy/}, only its three folders are taken. */
    private static final Pattern TAKEN =
            Pattern.compile("(\\.cutline|ancestry|clocks|copy/(fence|publications|read-back)"
                    + "|deferred-indexes|encryption|encryption-key-[^/]*|erased|excluded|groups|id|kept|ledger|outcomes|owner"
                    + "|probe|retain|sealing|settings|signing-keys|spares|ttl-pauses|withdrawn)(/.*)?");

    private Nesting() {}

    /** Throws {@link Refused} if a store at {@code chosen} would share keys with the one at {@code other}. It sends no request. */
    public static void requireNoClash(StoreAddress chosen, StoreAddress other) {
        if (pathIn(other, chosen).filter(TAKEN.asMatchPredicate()).isPresent()) {
            throw clash(chosen, other);
        }
        // Around a store at copy/, a copy would write its fence into that store.
        if (pathIn(chosen, other)
                .filter(TAKEN.asMatchPredicate().or("copy"::equals))
                .isPresent()) {
            throw clash(other, chosen);
        }
    }

    private static Optional<String> pathIn(StoreAddress outer, StoreAddress inner) {
        String root = outer + "/";
        return Optional.of(inner.toString())
                .filter(url -> url.startsWith(root) && Objects.equals(outer.endpoint(), inner.endpoint()))
                .map(url -> url.substring(root.length()));
    }

    private static Refused clash(StoreAddress inner, StoreAddress outer) {
        return new Refused(inner + " lies inside " + outer + ", in a folder that a store uses itself;"
                + " give a bucket or prefix apart from the other");
    }
}
