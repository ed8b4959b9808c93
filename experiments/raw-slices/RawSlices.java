import com.github.luben.zstd.Zstd;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.mongodb.ConnectionString;
import com.sun.management.OperatingSystemMXBean;
import cutline.base.ClusterTime;
import cutline.mongo.Connector;
import cutline.mongo.RawCursor;
import cutline.oplog.OplogDecoder;
import cutline.run.*;
import cutline.store.MemoryStore;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** Stores one member's oplog both ways, then times reading all of it in key order and looking up one document. */
static final int ENTRIES_PER_SLICE = 7_500;

void main(String[] arguments) {
    List<byte[]> entries = new ArrayList<>();
    try (Connector connector = new Connector(new ConnectionString(arguments[0]));
            RawCursor oplog = connector.asGiven().open("local", BsonDocument.parse("{find: 'oplog.rs'}"))) {
        oplog.forEach(entries::add);
    }
    // The newest entries are traffic; the ones before them are the seeding.
    entries = entries.subList(entries.size() - Integer.parseInt(arguments[1]), entries.size());
    List<List<byte[]>> slices = Lists.partition(entries, ENTRIES_PER_SLICE);
    ClusterTime start = ClusterTime.of(new RawBsonDocument(entries.get(500)).getTimestamp("ts"));
    for (int round = 0; round < 4; round++) {
        List<byte[]> raw = new ArrayList<>();
        double rawWrite = cpu(() -> slices.forEach(
                slice -> raw.add(Zstd.compress(Bytes.concat(slice.toArray(byte[][]::new)), 1))));
        double rawRead = cpu(() -> {
            try (Sorter sorter = new Sorter(64 << 20)) {
                decode(raw, start, sorter::add);
                Iterators.size(sorter.sorted());
            }
        });

        MemoryStore store = new MemoryStore();
        List<RunRef> runs = new ArrayList<>();
        double sortedWrite = cpu(() -> {
            OplogDecoder decoder = new OplogDecoder(start);
            for (List<byte[]> slice : slices) {
                Sorter sorter = new Sorter(64 << 20);
                slice.forEach(entry -> decoder.accept(entry, sorter::add));
                RunBytes run = RunWriter.write(sorter.sorted().toList());
                store.putIfAbsent("slice" + runs.size(), run.bytes());
                runs.add(run.storedAs().apply("slice" + runs.size()));
            }
        });
        double sortedRead = cpu(() -> Iterators.size(new RunReader(store).scan(runs, KeyRange.ALL)));
        store.resetCounts();
        new RunReader(store).lookup(runs, List.of(runs.getLast().lastKey())).toList();

        IO.println("%,d entries. intact: %,d bytes, write %.2f s, read %.2f s. sorted: %,d bytes, write %.2f s, read %.2f s, lookup %,d bytes"
                .formatted(entries.size(), raw.stream().mapToLong(slice -> slice.length).sum(), rawWrite, rawRead,
                        RunRef.storedBytes(runs), sortedWrite, sortedRead, store.bytesRead()));
    }
}

void decode(List<byte[]> slices, ClusterTime start, Consumer<Version> out) {
    OplogDecoder decoder = new OplogDecoder(start);
    for (byte[] slice : slices) {
        ByteBuffer entries = ByteBuffer.wrap(Zstd.decompress(slice, (int) Zstd.getFrameContentSize(slice)))
                .order(ByteOrder.LITTLE_ENDIAN);
        while (entries.hasRemaining()) {
            byte[] entry = new byte[entries.getInt(entries.position())];
            entries.get(entry);
            decoder.accept(entry, out);
        }
    }
}

double cpu(Runnable work) {
    OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long before = system.getProcessCpuTime();
    work.run();
    return (system.getProcessCpuTime() - before) / 1e9;
}
