package cutline.restore.rewind;

import com.google.common.collect.Lists;
import cutline.restore.load.Staging;
import cutline.restore.plan.Name;
import cutline.restore.plan.Planned;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Ending;
import cutline.restore.steps.Orders;
import cutline.restore.target.Assignment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Which collections each round of a rewind has given up on, and loads instead. */
record Stagings(Assignment job, Orders orders, Outlook outlook) {
    Optional<Staging> in(int round) {
        String task = Task.FILL.in(round);
        return orders.find(task).map(order -> new Staging(job, task, outlook.planned(order)));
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
    void discardEarlierCopies(int round, Crew crew) {
        if (!crew.hasStarted(Task.FILL.in(round)) && haveBeenRedone(round)) {
            Set<Name> copies = in(round).orElseThrow().collections().stream()
                    .map(collection -> collection.staging(job.operation()).visible())
                    .collect(Collectors.toSet());
            Ending.discardWhileLeading(job.target(), name -> copies.contains(name.visible()), crew);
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
        return job.blueprint().collections().stream()
                .filter(collection -> !staged.contains(collection.name()))
                .map(collection -> collection.source().uuid())
                .toList();
    }
}
