package cutline.search;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.LogState;
import cutline.archive.Membership;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.chain.ChainWriter;
import cutline.compaction.Compactor;
import cutline.inspect.SyntheticWeek;
import cutline.kit.Lab;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.LocalStore;
import cutline.oplog.DiffListener;
import cutline.oplog.ExcludedCollections;
import cutline.oplog.LogNotes;
import cutline.oplog.OplogDecoder;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Times {@code changes} over an hour of 48 shards that each take 3,750 writes a second, with 20 ms added to every store call.
 * The real decoder makes the summaries, once for all shards, and the real compactor merges them. The writes themselves are
 * left out, as are the details of all but the first and last minute, since the command reads neither.
 */
class ChangesBenchmark {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int SHARDS = 48;
    private static final int WRITES_A_SECOND = 3_750;
    private static final int SECONDS = 3_628;
    private static final int SLICE_SECONDS = 2;
    private static final int RUNS = Integer.getInteger("runs", 5);
    private static final UUID DETAILS = new UUID(0, 3);

    private final List<List<Version>> slices = new ArrayList<>();

    @Test
    void anHourOfFortyEightShards() throws IOException {
        decodeOneShard();
        MemoryStore hour = new MemoryStore();
        Archive archive = new Archive(hour);
        new SyntheticWeek(archive, 1_000 * SHARDS, "_id", SHARDS)
                .store((group, _, members) -> log(archive, group, members));
        LocalStore store = LAB.store();
        try (ObjectStore real = Stores.open(StoreAddress.parse(store.url(), store.endpoint()));
                FaultyStoreProxy proxy = new FaultyStoreProxy(store.endpoint())) {
            real.each(hour.list(""), object -> real.create(object.key(), hour.require(object.key())));
            proxy.inject(_ -> true, Fault.delay(Duration.ofMillis(20)));
            time(store, proxy);
        }
    }

    private void decodeOneShard() {
        Random random = new Random(1);
        List<Version> slice = new ArrayList<>();
        LogNotes notes = new LogNotes(slice::add);
        long storedBytes = 0;
        try (OplogDecoder decoder =
                new OplogDecoder(SyntheticWeek.FIRST, List.of(), DiffListener.NONE, notes, ExcludedCollections.NONE)) {
            for (int second = 0; second < SECONDS; second++) {
                ClusterTime time = ClusterTime.of(SyntheticWeek.START + second, 0);
                for (int write = 0; write < WRITES_A_SECOND; write++) {
                    time = new ClusterTime(time.value() + 1 + random.nextInt(3));
                    decoder.accept(entry(random, time), _ -> {});
                }
                if ((second + 1) % SLICE_SECONDS == 0) {
                    notes.endSlice(time);
                    slice.sort(null);
                    storedBytes += RunWriter.write(slice).bytes().length;
                    boolean atAnEnd = second < 60 || second > SECONDS - 60;
                    slices.add(slice.stream()
                            .filter(version ->
                                    atAnEnd || !version.key().collection().equals(DETAILS))
                            .toList());
                    slice.clear();
                }
            }
        }
        System.out.printf(
                "summaries take %.2f stored bytes a write%n", (double) storedBytes / SECONDS / WRITES_A_SECOND);
    }

    private static byte[] entry(Random random, ClusterTime time) {
        BsonDocument id = Fields.of("_id", random.nextInt());
        BsonDocument entry = Fields.of("ts", time.bson(), "ns", "a.parcels", "ui", SyntheticWeek.PARCELS.uuid());
        int kind = random.nextInt(10);
        BsonDocument diff = Fields.of("u", Fields.of("field" + random.nextInt(30), 1, "updated", 1));
        entry.putAll(
                kind < 3
                        ? Fields.of("op", kind == 0 ? "d" : "i", "o", id)
                        : Fields.of("op", "u", "o2", id, "o", Fields.of("$v", 2, "diff", diff)));
        return RawDocument.of(entry).copy();
    }

    /** All but the last 28 s is stored half a minute at a time, which compaction would have made of it. */
    private void log(Archive archive, Group group, List<Membership> members) {
        ChainWriter<LogState, RunRef> log = archive.log(group.id()).takeOver(1, "log");
        Compactor compactor = new Compactor(archive, group, 1, 256 << 20);
        for (int next = 0; next < slices.size(); ) {
            int count = slices.size() - next >= 15 ? 15 : 1;
            List<Version> versions = slices.subList(next, next + count).stream()
                    .flatMap(List::stream)
                    .sorted()
                    .toList();
            next += count;
            List<RunRef> runs = group.leads() ? List.of() : List.of(log.put(RunWriter.write(versions)));
            ClusterTime settled = ClusterTime.of(SyntheticWeek.START + (long) next * SLICE_SECONDS, 0);
            Epoch epoch = new Epoch(1, SyntheticWeek.FIRST, settled, group.leads() ? members : List.of(), null);
            log.commit(
                    log.state().with(epoch, null, RunRef.storedBytes(runs)).notingAfter(SyntheticWeek.FIRST),
                    runs,
                    runs.stream().map(RunRef::object).toList());
            while (count > 1 && compactor.mergeLog()) {
                // Until nothing is due.
            }
        }
    }

    /** Both ends of the span are inside a second, which costs the most. */
    private static void time(LocalStore store, FaultyStoreProxy proxy) {
        List<String> words = new ArrayList<>(List.of("changes", "--from", store.url(), "--endpoint", proxy.endpoint()));
        words.addAll(List.of("--since", SyntheticWeek.START + SECONDS - 3_601 + ",3000"));
        words.addAll(List.of("--until", SyntheticWeek.START + SECONDS - 1 + ",3000"));
        int before = proxy.exchanges().size();
        List<Cli.Result> results = Stream.generate(
                        () -> LAB.cli().run(words.toArray(String[]::new)).succeeded())
                .limit(RUNS)
                .sorted(Comparator.comparing(Cli.Result::elapsed))
                .toList();
        assertThat(results.getFirst().out()).contains("a.parcels");
        System.out.printf(
                "%schanges takes %d ms at p50 and %d ms at most, with %d requests%n",
                results.getFirst().out(),
                results.get(RUNS / 2).elapsed().toMillis(),
                results.getLast().elapsed().toMillis(),
                (proxy.exchanges().size() - before) / RUNS);
    }
}
