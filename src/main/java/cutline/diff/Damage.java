package cutline.diff;

import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * What one shard's survey found.
 *
 * @param documents how many are wrong
 * @param collections those with wrong documents or indexes
 * @param unfit those that only staging can make exact; they are not counted in the rest
 */
public record Damage(long documents, List<UUID> collections, List<UUID> unfit) {
    /** The count of documents may then be too high, but a survey that finds anything unfit is repeated. */
    public Damage withUnfit(Collection<UUID> more) {
        return total(List.of(this, new Damage(0, List.of(), List.copyOf(more))));
    }

    /** The count stays, so it may be too high. */
    public Damage in(Predicate<UUID> wanted) {
        return new Damage(
                documents,
                collections.stream().filter(wanted).toList(),
                unfit.stream().filter(wanted).toList());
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
                unfit);
    }
}
