package cutline.restore.rewind;

import com.google.common.collect.Lists;
import cutline.past.Name;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.TaskArguments;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.route.RestoreContext;
import cutline.restore.staging.Staging;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/** Which collections each round of a rewind has given up on, and loads instead. */
record Stagings(RestoreContext job, TaskArguments taskArguments, HorizonCache horizons) {
    Optional<Staging> in(int round) {
        String task = Task.fill(round).name();
        return taskArguments.find(task).map(order -> new Staging(job, task, horizons.planned(order)));
    }

    /** Those that count. A later round stages all of an earlier one's collections again, or none. */
    List<Staging> through(int round) {
        Set<Name> later = new HashSet<>();
        List<Staging> counting = new ArrayList<>();
        for (Staging staging : everyOneThrough(round).reversed()) {
            if (later.addAll(Lists.transform(staging.collections(), Planned::name))) {
                counting.addFirst(staging);
            }
        }
        return counting;
    }

    boolean haveBeenRedone(int round) {
        return through(round).size() < everyOneThrough(round).size();
    }

    /** Drops the copies that earlier rounds made of what {@code round} stages. */
    void discardEarlierCopies(int round, TaskDispatcher dispatcher) {
        if (haveBeenRedone(round)) {
            in(round).orElseThrow().discardEarlierCopies(dispatcher);
        }
    }

    private List<Staging> everyOneThrough(int round) {
        return IntStream.rangeClosed(1, round)
                .mapToObj(this::in)
                .flatMap(Optional::stream)
                .toList();
    }

    /** The collections that are still to be rewound in place. */
    List<UUID> keptAfter(int round) {
        Set<Name> staged = new HashSet<>();
        through(round).forEach(staging -> staging.collections().forEach(planned -> staged.add(planned.name())));
        return job.desired().collections().stream()
                .filter(collection -> !staged.contains(collection.name()))
                .map(collection -> collection.source().uuid())
                .toList();
    }
}
