package cutline.control;

import cutline.base.ClusterTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The last drill of each shard, as {@code cutline drill --cluster} records it. */
public record Drills(Control control) {
    /**
     * It does not say why a drill failed, as a server's complaint may quote a document.
     *
     * @param time the one that was restored
     * @param restoring the part of {@code took} before the checks
     * @param by the user and machine that ran it
     * @param build null if no files were built
     * @param unwritten what its documents kept the build from writing
     */
    public record Trial(
            String shard,
            ClusterTime time,
            long bytes,
            Duration took,
            Duration restoring,
            boolean equal,
            String by,
            @Nullable Build build,
            @Nullable List<UnwrittenIndex> unwritten) {}

    /** @param usualCoreSeconds the processor time for files of {@code bytes} of documents, on cores of speed 1 */
    public record Build(double usualCoreSeconds, long bytes) {}

    /**
     * @param at when {@code trial} ended, by the database's clock
     * @param provedAt when the last drill of that shard ended that found it equal
     */
    public record Latest(Trial trial, Instant at, @Nullable Instant provedAt) {}

    public record Saved(Trial trial, @Nullable Instant provedBefore) {}

    /** In order of shard. Shards that have been removed since are among them. */
    public List<Latest> list() {
        return rows().list().stream().map(Drills::latest).toList();
    }

    /** What the last drill of each shard could not write. */
    public List<UnwrittenIndex> unwritten() {
        return list().stream()
                .flatMap(latest -> Stream.ofNullable(latest.trial().unwritten()))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    public void add(Trial trial) {
        Optional<Row<Saved>> seen;
        Instant provedBefore;
        do {
            seen = rows().get(trial.shard());
            provedBefore = seen.map(Drills::latest).map(Latest::provedAt).orElse(null);
        } while (rows().writeOver(seen, trial.shard(), new Saved(trial, provedBefore))
                .isEmpty());
    }

    private static Latest latest(Row<Saved> row) {
        Trial trial = row.value().trial();
        return new Latest(
                trial,
                row.writtenAt(),
                trial.equal() ? row.writtenAt() : row.value().provedBefore());
    }

    private Rows<Saved> rows() {
        return new Rows<>(control.table(), "drill/", Saved.class);
    }
}
