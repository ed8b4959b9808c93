package cutline.diff;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one shard's survey found.
 *
 * @param documents how many are wrong
 * @param collections those with wrong documents or indexes
 * @param unfit those that only staging can make exact; they are not counted in the rest
 * @param bytes of the wrong documents as they must be; null if they have not been looked up, or an earlier release has
 */
public record Damage(
        long documents,
        List<UUID> collections,
        List<UUID> unfit,
        @Nullable Long bytes) {
    private static final int DOCUMENTS_IN_A_MOMENT = 5000;
    private static final int BYTES_IN_A_MOMENT = 16 << 20;

    public Damage(long documents, List<UUID> collections, List<UUID> unfit) {
        this(documents, collections, unfit, null);
    }

    /** Whether one shard rewrites this in well under a second. */
    public boolean isSlight() {
        return documents <= DOCUMENTS_IN_A_MOMENT && (bytes == null || bytes <= BYTES_IN_A_MOMENT);
    }

    /** The count of documents may then be too high, but a survey that finds anything unfit is repeated. */
    public Damage withUnfit(Collection<UUID> more) {
        return total(List.of(this, new Damage(0, List.of(), List.copyOf(more))));
    }

    /** The count stays, so it may be too high. */
    public Damage in(Predicate<UUID> wanted) {
        return new Damage(
                documents,
                collections.stream().filter(wanted).toList(),
                unfit.stream().filter(wanted).toList(),
                bytes);
    }

    public static Damage total(List<Damage> shards) {
        List<UUID> unfit = shards.stream()
                .flatMap(shard -> shard.unfit.stream())
                .distinct()
                .toList();
        return new Damage(
                shards.stream().mapToLong(Damage::documents).sum(),
                shards.stream()
                        .flatMap(shard -> shard.collections.stream())
                        .distinct()
                        .toList(),
                unfit,
                shards.stream()
                        .map(Damage::bytes)
                        .filter(Objects::nonNull)
                        .reduce(Long::sum)
                        .orElse(null));
    }
}
