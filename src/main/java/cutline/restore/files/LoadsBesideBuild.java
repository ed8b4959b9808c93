package cutline.restore.files;

import cutline.restore.plan.Planned;
import cutline.restore.staging.OwnFill;
import cutline.restore.staging.Staging;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What a group loads while its members build, and its holder then watches: the oplog may wrap many times before the group is ready. */
final class LoadsBesideBuild implements AutoCloseable {
    private final List<Staging> loads;
    private final Map<String, OwnFill> watchedByTask = new HashMap<>();

    LoadsBesideBuild(List<Staging> loads) {
        this.loads = loads;
    }

    Stream<Planned> collections() {
        return loads.stream().flatMap(load -> load.collections().stream());
    }

    void fill() {
        loads.forEach(OwnFill::fill);
    }

    /** After {@link #fill}, under this holder or an earlier one. */
    void keepWatch() {
        loads.forEach(this::watched);
    }

    /** Fails if a client has changed one that has not been moved. Returns the sum of {@link OwnFill#marks}. */
    long requireIntact() {
        return loads.stream().mapToLong(this::requireIntact).sum();
    }

    @Override
    public void close() {
        watchedByTask.values().forEach(OwnFill::close);
    }

    private OwnFill watched(Staging load) {
        return watchedByTask.computeIfAbsent(load.task(), _ -> OwnFill.resume(load));
    }

    private long requireIntact(Staging load) {
        List<Planned> unmoved = load.collections().stream()
                .filter(DatabaseHomes.movedSinceStart(load.job()).negate())
                .toList();
        if (unmoved.size() < load.collections().size()) {
            watched(load).close();
            watchedByTask.put(load.task(), OwnFill.resume(new Staging(load.job(), load.task(), unmoved)));
        }
        watched(load).requireIntact();
        return watched(load).marks();
    }
}
