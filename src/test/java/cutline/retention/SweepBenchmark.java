package cutline.retention;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.Manifest;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.chain.Chain;
import cutline.compaction.ModelGroup;
import cutline.run.RunRef;
import cutline.run.Runs;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The sweep over generated listings. {@code garbage KEYS} runs two rounds of retention over a failed backup of that many
 * objects; give it a small heap. {@code commands GROUPS KEYS} times {@code delete} and {@code prune} on a distant store.
 */
public final class SweepBenchmark {
    private SweepBenchmark() {}

    public static void main(String[] arguments) {
        if (arguments[0].equals("garbage")) {
            garbage(Integer.parseInt(arguments[1]));
        } else {
            commands(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
        }
    }

    static CrowdedStore withGarbage(int keys) {
        CrowdedStore store = new CrowdedStore();
        ModelGroup model = new ModelGroup(new Archive(store), ModelGroup.PLAIN, new Random(1), 1);
        store.crowd(Archive.imageFolder("failed", ModelGroup.PLAIN.id()), keys);
        model.fail("failed");
        return store;
    }

    /** A backup "first" whose image is {@code keys} objects in each group, and an hourly one. */
    static CrowdedStore withImages(int groups, int keys) {
        CrowdedStore store = new CrowdedStore();
        Archive archive = new Archive(store);
        List<ModelGroup> models = IntStream.range(0, groups)
                .mapToObj(number -> new ModelGroup(archive, shard(number), new Random(number), 1))
                .toList();
        ClusterTime now = models.getFirst().now();
        List<Base> bases = Parallel.map(8, IntStream.range(0, groups).boxed().toList(), number -> {
            String chain = Archive.imageFolder("first", shard(number).id());
            store.crowd(chain, keys);
            List<RunRef> runs = IntStream.range(0, keys)
                    .mapToObj(slot -> new RunRef(
                            CrowdedStore.slot(chain + Chain.SLOTS, slot),
                            1,
                            0,
                            1,
                            1,
                            1,
                            Runs.documentKey(0, slot),
                            Runs.documentKey(0, slot),
                            now,
                            now))
                    .toList();
            String manifest = CrowdedStore.slot(chain + Chain.SLOTS, keys);
            store.putIfAbsent(manifest, Manifest.encode(runs));
            return new Base(shard(number).id(), 1, now, now, manifest, keys, keys);
        });
        models.getFirst().done("first", bases.toArray(Base[]::new));
        models.getFirst().done("hourly");
        return store;
    }

    private static Group shard(int number) {
        return new Group("g" + number, "s" + number, "s" + number, Group.Role.SHARD);
    }

    private static void garbage(int keys) {
        CrowdedStore store = withGarbage(keys);
        Retention retention = new Retention(new Archive(store), ModelGroup.PLAIN);
        timed(
                "two rounds",
                store,
                () -> List.of(retention.round(Duration.ofDays(7)), retention.round(Duration.ofDays(7))));
    }

    private static void commands(int groups, int keys) {
        CrowdedStore store = withImages(groups, keys);
        store.forAListing = Duration.ofMillis(75);
        store.forAnyOther = Duration.ofMillis(20);
        timed("delete", store, () -> Removal.ofBackup(new Archive(store), "hourly"));
        timed("prune", store, () -> Removal.ofGarbage(new Archive(store)));
    }

    private static void timed(String what, CrowdedStore store, Supplier<Object> work) {
        long start = System.nanoTime();
        store.listings.set(0);
        store.deletes.set(0);
        Object result = work.get();
        System.out.printf(
                "%s: %s in %.1f s, %s listings, %s deletes%n",
                what, result, (System.nanoTime() - start) / 1e9, store.listings, store.deletes);
    }
}
