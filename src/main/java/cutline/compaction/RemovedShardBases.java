package cutline.compaction;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.AwaitedBase;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Layers;
import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.chain.Chain;
import cutline.run.RunRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * The leading group's duty to write the bases of shards that have left the cluster, once their own agents have stopped. Until its log
 * has expired, such a shard may still owe an {@link AwaitedBase}, or the one that an {@link ErasureDeadline} calls for.
 */
final class RemovedShardBases {
    private final Archive archive;
    private final Supplier<List<Group>> withCompactor;
    private final Runnable progressed;
    private final BiFunction<Group, LayersWriter, BaseWriter> newWriter;
    private final Map<Group, Writers> writers = new HashMap<>();

    /** Only what has been merged into a layer can expire. */
    private record Writers(LayerMerger layers, BaseWriter bases) {}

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

    /** Writes one piece of a layer or a base that is due. False if none is. */
    boolean step(Tiers tiers) {
        ArchiveView view = archive.viewOnDemand();
        List<Group> waiting = waiting(view);
        writers.keySet().retainAll(waiting);
        try {
            return waiting.stream()
                    .map(group -> writers.computeIfAbsent(group, this::takeOver))
                    .anyMatch(
                            shard -> shard.layers().step(tiers) || shard.bases().step(present(view)));
        } catch (Fenced overtaken) {
            // The shard's agent is back. That chain's token is not the lease's, so its loss must not end the attempt.
            writers.clear();
            progressed.run();
            return false;
        }
    }

    private List<Group> waiting(ArchiveView view) {
        List<String> attended = withCompactor.get().stream().map(Group::id).toList();
        return view.ledger().groups().stream()
                .filter(group -> !attended.contains(group.id()))
                .flatMap(group -> view.group(group.id()).stream())
                .filter(stored ->
                        !stored.log().settled().isBefore(view.ledger().floor()) || isAwaited(stored.group(), view))
                .map(GroupView::group)
                .filter(group -> view.window().departureOf(group).isPresent())
                .toList();
    }

    private static boolean isAwaited(Group group, ArchiveView view) {
        return AwaitedBase.in(view.ledger()).stream()
                .filter(awaited -> awaited.group().equals(group.id()))
                .anyMatch(awaited -> awaited.kind() == AwaitedBase.Kind.SOURCE || view.isWithholding(awaited));
    }

    private static ClusterTime present(ArchiveView view) {
        return view.groups().stream().map(group -> group.log().settled()).reduce(ClusterTime.MIN, ClusterTime::max);
    }

    private Writers takeOver(Group group) {
        Chain<Layers, RunRef> chain = archive.layers(group.id());
        LayersWriter writer =
                new LayersWriter(chain.takeOver(chain.tail().token() + 1, "leader " + UUID.randomUUID()), progressed);
        return new Writers(
                new LayerMerger(archive, group.id(), writer, CompactionJob.PIECE_BYTES),
                newWriter.apply(group, writer));
    }
}
