package cutline.archive;

import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.chain.StoredForm;
import cutline.store.ObjectStore;
import cutline.store.ObjectStore.Listed;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * The withdrawals and erasures that an earlier state of a store lacks. A thief may have written them, so they are only named,
 * and with the bucket's dates rather than their own.
 */
public final class LaterRecords {
    public static final List<String> FOLDERS = List.of(Archive.WITHDRAWALS + "/", Erasures.FOLDER);

    private final ObjectStore store;
    private final List<Withdrawal> known;

    private LaterRecords(ObjectStore store, List<Withdrawal> known) {
        this.store = store;
        this.known = new ArrayList<>(known);
    }

    /**
     * A line for each, oldest first. It shows no erased id.
     *
     * @param known the earlier state's withdrawals
     * @param later the objects that were written in {@link #FOLDERS} since, which {@code store} can get
     */
    public static List<String> describe(List<Withdrawal> known, ObjectStore store, List<Listed> later) {
        LaterRecords records = new LaterRecords(store, known);
        List<String> lines = new ArrayList<>();
        for (Listed object : later.stream()
                .sorted(Comparator.comparing(LaterRecords::dateOf))
                .toList()) {
            records.newIn(object.key()).forEach(what -> lines.add(dateOf(object) + "  " + what));
        }
        return lines;
    }

    private List<String> newIn(String key) {
        try {
            if (key.startsWith(Erasures.FOLDER)) {
                Erasure erasure = StoredForm.of(Erasure.class).require(store, key);
                return List.of(
                        "forgot " + Units.count(erasure.ids().size(), "id") + " of " + Units.some(erasure.names()));
            }
            List<Withdrawal> added = StoredForm.of(Withdrawals.Version.class).require(store, key).withdrawn().stream()
                    .filter(each -> !each.isEmpty() && !isKnown(each))
                    .toList();
            known.addAll(added);
            return added.stream().map(LaterRecords::line).toList();
        } catch (Damaged | Refused unreadable) {
            return List.of("wrote " + key + ", which cannot be read");
        }
    }

    /** Each version repeats the list, and may have shortened some of it. */
    private boolean isKnown(Withdrawal later) {
        return known.stream()
                .anyMatch(earlier -> earlier.madeAt().equals(later.madeAt())
                        && later.liesIn(earlier.only())
                        && later.limitedTo(earlier.after(), earlier.through()).equals(later));
    }

    private static String line(Withdrawal withdrawal) {
        ClusterTime through = withdrawal.through();
        return "withdrew %s after %s%s: %s"
                .formatted(
                        withdrawal.scope(),
                        withdrawal.after().describe(),
                        through.equals(ClusterTime.MAX) ? "" : " through " + through.describe(),
                        withdrawal.reason());
    }

    private static Instant dateOf(Listed object) {
        return Objects.requireNonNull(object.writtenAt()).truncatedTo(ChronoUnit.SECONDS);
    }
}
