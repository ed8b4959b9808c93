package cutline.restore.files;

import cutline.base.Units;
import cutline.control.Builders;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** What a restore by files asks of its store, set against what a cloud's bucket gives before it has been scaled up. */
public record StoreDemand(List<Download> downloads) {
    /** Amazon and Google begin with 5,500 and 5,000, and add more only under a lasting load. */
    private static final long READS_PER_SECOND = 5000;
    /** 200 Gbit/s, the most that an account at Azure sends by default. */
    private static final long BYTES_PER_SECOND = 25_000_000_000L;

    private static final Duration WORTH_SAYING = Duration.ofSeconds(30);

    /**
     * All that one shard's build reads.
     *
     * @param times how often its members ask the store for that
     */
    public record Download(long storedBytes, long reads, long times) {
        public static Download by(Builders group, long storedBytes, long reads) {
            return new Download(storedBytes, reads, group.fetches());
        }
    }

    /** Empty unless the store would take longer than the members' own {@code work}. */
    public Optional<String> whyBound(Duration work) {
        if (time().compareTo(work.plus(WORTH_SAYING)) < 0) {
            return Optional.empty();
        }
        return Optional.of(String.format(
                Locale.ROOT,
                "the members fetch %s in %,d reads, which takes %s at the %,d reads a second and 200 Gbit/s that a bucket"
                        + " may begin with, where their own work takes %s",
                Units.bytes(total(Download::storedBytes)),
                total(Download::reads),
                Units.span(time()),
                READS_PER_SECOND,
                Units.span(work)));
    }

    public String advice() {
        StoreDemand once = new StoreDemand(downloads.stream()
                .map(each -> new Download(each.storedBytes(), each.reads(), Math.min(1, each.times())))
                .toList());
        return once.equals(this)
                ? "Have the store's provider raise those limits"
                : "If each group's members built together, that would be " + Units.span(once.time())
                        + ": see docs/sharing.md";
    }

    private Duration time() {
        return Duration.ofSeconds(
                Math.max(total(Download::reads) / READS_PER_SECOND, total(Download::storedBytes) / BYTES_PER_SECOND));
    }

    private long total(ToLongFunction<Download> amount) {
        return downloads.stream()
                .mapToLong(each -> each.times() * amount.applyAsLong(each))
                .sum();
    }
}
