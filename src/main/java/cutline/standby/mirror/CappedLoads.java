package cutline.standby.mirror;

import cutline.base.Damaged;
import cutline.base.Units;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.past.GroupAt;
import cutline.run.KeyRange;
import cutline.store.MissingObject;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.bson.BsonInt32;
import org.jspecify.annotations.Nullable;

/** Capped collections are not followed, but loaded by a promotion. A mirror is not ready if that would take long. */
final class CappedLoads {
    private static final Duration EVERY = Duration.ofMinutes(1);
    /** Each is one entry of an {@code applyOps}, and these take about ten seconds. */
    private static final long MOST_DOCUMENTS = 100_000;

    private static final long MOST_BYTES = 200 << 20;
    /** The store knows bytes, and not documents. */
    private static final int ASSUMED_DOCUMENT_BYTES = 200;

    private final MirrorContext context;
    private @Nullable Duration weighedAt;
    private Optional<String> due = Optional.empty();

    CappedLoads(MirrorContext context) {
        this.context = context;
    }

    /** For when the source's definitions may have changed. */
    void demand() {
        weighedAt = null;
    }

    void weighIfDue(Supplier<GroupAt> source) {
        if (weighedAt == null || context.clock().since(weighedAt).compareTo(EVERY) >= 0) {
            try {
                GroupAt state = source.get();
                due = context.heldLease()
                        .waiting(() -> weigh(state.catalog(), entry -> state.estimateBytes(KeyRange.of(entry.uuid()))));
            } catch (Damaged | MissingObject _) {
                // The samples report a base that cannot be read, which is no reason to stop following the log.
            }
            weighedAt = context.clock().uptime();
        }
    }

    Optional<String> due() {
        return due;
    }

    static Optional<String> weigh(List<CatalogEntry> catalog, ToLongFunction<CatalogEntry> storedBytes) {
        List<CatalogEntry> capped = catalog.stream()
                .filter(entry -> entry.isCapped() && !entry.isExcluded() && Namespaces.isUserDatabase(entry.db()))
                .toList();
        long bytes = 0;
        long documents = 0;
        for (CatalogEntry entry : capped) {
            long held = Math.min(
                    storedBytes.applyAsLong(entry),
                    entry.options().getNumber("size").longValue());
            long most = entry.options().getNumber("max", new BsonInt32(0)).longValue();
            bytes += held;
            documents += Math.min(held / ASSUMED_DOCUMENT_BYTES, most > 0 ? most : Long.MAX_VALUE);
        }
        if (bytes <= MOST_BYTES && documents <= MOST_DOCUMENTS) {
            return Optional.empty();
        }
        return Optional.of("a promotion has to load " + Units.bytes(bytes) + " of capped collections ("
                + Units.some(
                        capped.stream().map(CatalogEntry::namespace).sorted().toList()) + ")");
    }
}
