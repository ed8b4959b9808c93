package cutline.past;

import cutline.archive.Sources;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.RunReader;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** Capped collections whose order a base of release 0.1.0 does not give; see {@link EarlierInserts}. */
public final class LostOrder {
    private static final byte[] NO_BODY = {};

    private LostOrder() {}

    /** It folds every capped collection of the group. */
    public static Set<UUID> in(RunReader reader, Sources sources) {
        GroupAt state = new GroupAt(reader, sources);
        Set<UUID> lost = new HashSet<>();
        for (CatalogEntry collection : state.catalog()) {
            KeyRange range = KeyRange.of(collection.uuid());
            if (InsertionOrder.isKeptBy(collection.options())
                    && LargeDocuments.inTurnIf(state.hasLargeDocuments(range), () -> {}, () -> isLost(state, range))) {
                lost.add(collection.uuid());
            }
        }
        return lost;
    }

    /** For the operator, to follow the word "but". */
    public static String describe(Collection<?> names) {
        return "the order of the documents in "
                + names.stream().map(String::valueOf).sorted().collect(Collectors.joining(", "))
                + " is not exact: release 0.1.0 did not keep the order within each batch of a moveCollection, and those"
                + " are in _id order";
    }

    /** The first pass spares every other base the sorting. */
    private static boolean isLost(GroupAt state, KeyRange range) {
        try (Cursor<Folded> lacking =
                state.documents(range).filter(document -> document.position().lacksOrdinal())) {
            if (!lacking.hasNext()) {
                return false;
            }
        }
        Cursor<Folded> places = state.documents(range).map(each -> new Folded(each.key(), NO_BODY, each.position()));
        try (InsertionOrder order = InsertionOrder.of(places)) {
            while (order.isExact() && order.hasNext()) {
                order.next();
            }
            return !order.isExact();
        }
    }
}
