package cutline.compaction;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.AwaitedBase;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Layers;
import cutline.base.Fenced;
import cutline.chain.Chain;
import cutline.run.RunRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** The leading group's duty to write the {@link AwaitedBase}s of shards that have left the cluster, once their own agents have stopped. */
final class RemovedShardBases {
    private final Archive archive;
    private final Supplier<List<Group>> withCompactor;
    private final Runnable progressed;
    private final BiFunction<Group, LayersWriter, BaseWriter> newWriter;
    private final Map<Group, BaseWriter> writers = new HashMap<>();

    /** {@code progressed} is called often, and may throw to stop the work. */
    RemovedShardBases(
            Archive archive,
            Supplier<List<Group>> withCompactor,
            Runnable progressed,
            BiFunction<Group, LayersWriter, BaseWriter> newWriter) {
        this.archive = archive;
        this.withCompactor = withCompactor;
        this.progressed = progressed;
        this.newWriter = newWriter;
    }

    /** Writes one piece of a base that is due. False if none is. */
    boolean step() {
        List<Group> waiting = waiting();
        writers.keySet().retainAll(waiting);
        try {
            return waiting.stream()
                    .anyMatch(group ->
                            writers.computeIfAbsent(group, this::takeOver).step());
        } catch (Fenced overtaken) {
            // The shard's agent is back. That chain's token is not the lease's, so its loss must not end the attempt.
            writers.clear();
            progressed.run();
            return false;
        }
    }

    private List<Group> waiting() {
        List<AwaitedBase> unattended = unattended();
        if (unattended.isEmpty()) {
            return List.of();
        }
        ArchiveView view = archive.view();
        return unattended.stream()
                .filter(awaited -> awaited.kind() == AwaitedBase.Kind.SOURCE || view.isWithholding(awaited))
                .flatMap(awaited -> view.group(awaited.group()).stream())
                .map(GroupView::group)
                .distinct()
                .filter(group -> view.window().departureOf(group).isPresent())
                .toList();
    }

    private List<AwaitedBase> unattended() {
        List<AwaitedBase> all = AwaitedBase.in(archive.ledger().read());
        List<String> attended = all.isEmpty()
                ? List.of()
                : withCompactor.get().stream().map(Group::id).toList();
        return all.stream()
                .filter(awaited -> !attended.contains(awaited.group()))
                .toList();
    }

    private BaseWriter takeOver(Group group) {
        Chain<Layers, RunRef> chain = archive.layers(group.id());
        return newWriter.apply(
                group,
                new LayersWriter(chain.takeOver(chain.tail().token() + 1, "leader " + UUID.randomUUID()), progressed));
    }
}
