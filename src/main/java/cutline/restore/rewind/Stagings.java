package cutline.restore.rewind;

import cutline.restore.load.Staging;
import cutline.restore.plan.Name;
import cutline.restore.steps.Orders;
import cutline.restore.target.Assignment;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/** Which collections each round of a rewind has given up on, and loads instead. */
record Stagings(Assignment job, Orders orders, Outlook outlook) {
    Optional<Staging> in(int round) {
        String task = Task.FILL.in(round);
        return orders.find(task).map(order -> new Staging(job, task, outlook.planned(order)));
    }

    List<Staging> through(int round) {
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
