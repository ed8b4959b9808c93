package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code moveCollection} logs a capped collection's inserts in batches, each of which has one time. */
class CappedOrderIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int DOCUMENTS = 3000;

    /** The order of insertion is far from that of the ids. */
    private static String document(int number) {
        return "{_id: %d}".formatted(number * 7919 % 10_007);
    }

    @ParameterizedTest
    @ValueSource(strings = {"8.0.23", "8.3.7"})
    void aMovedCollectionKeepsItsOrderBeforeAndAfterCompaction(String version) {
        try (Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(2)
                .members(1)
                .version(version)
                .mongodArguments(
                        "--setParameter=reshardingMinimumOperationDurationMillis=0",
                        "--setParameter=reshardingDelayBeforeRemainingOperationTimeQueryMillis=0"))) {
            sandbox.init("--retain", "1000s"); // Compaction's hour then lasts six seconds.
            sandbox.cli().json("backup");
            Rewinding logs = Rewinding.in(sandbox, "logs");
            logs.run("{create: 'c', capped: true, size: 10000000}");
            logs.insert("c", DOCUMENTS, CappedOrderIT::document);
            logs.admin("{moveCollection: 'logs.c', toShard: '%s'}".formatted(logs.shard(1)));
            logs.insert("c", 10, number -> document(DOCUMENTS + number));
            Snapshot moved = logs.remember();
            List<Integer> order = ids(logs);

            ClusterTime compacted = awaitCompactedBase(logs, ClusterTime.of(moved.time()));
            logs.insert("c", 10, number -> document(DOCUMENTS + 10 + number));
            Snapshot later = logs.remember();
            assertThat(ClusterTime.of(later.time())).isGreaterThan(compacted);
            List<Integer> laterOrder = ids(logs);

            restoreEveryWay(logs, later, laterOrder);
            restoreEveryWay(logs, moved, order);
        }
    }

    /** Writes to the new shard until compaction has made it a base from after {@code time}. */
    private static ClusterTime awaitCompactedBase(Rewinding logs, ClusterTime time) {
        Archive archive = new Archive(LAB.closing(Stores.open(StoreAddress.parse(
                logs.sandbox().store().url(), logs.sandbox().store().endpoint()))));
        logs.admin("{enableSharding: 'churn', primaryShard: '%s'}".formatted(logs.shard(1)));
        Rewinding churn = new Rewinding(logs.sandbox(), "churn");
        return Await.value("a compacted base", () -> {
            churn.insert("c", 1000, _ -> "{noise: '%s'}".formatted(UUID.randomUUID()));
            churn.delete("c", "{}");
            return newestCompactedBase(archive, logs.shard(1)).filter(base -> base.isAfter(time));
        });
    }

    private static Optional<ClusterTime> newestCompactedBase(Archive archive, String shard) {
        return archive.view().groups().stream()
                .filter(group -> group.group().shard().equals(shard))
                .map(GroupView::layers)
                .flatMap(layers -> layers.bases().stream())
                .map(Base::time)
                .reduce(ClusterTime::max);
    }

    private static void restoreEveryWay(Rewinding logs, Snapshot to, List<Integer> order) {
        for (String options : List.of("--method rewind", "--method load", "--method load --only logs.c")) {
            logs.insert("c", 1, _ -> "{_id: -1}");
            logs.sandbox().cli().json(Rewinding.restore(to, (options + " --yes").split(" ", -1)));
            assertThat(ids(logs)).as(options).isEqualTo(order);
            logs.restoring().assertHolds(to);
        }
    }

    private static List<Integer> ids(Rewinding logs) {
        return logs.collection("c")
                .find()
                .map(document -> document.getInt32("_id").getValue())
                .into(new ArrayList<>());
    }
}
