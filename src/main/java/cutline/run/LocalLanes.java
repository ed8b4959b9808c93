package cutline.run;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import cutline.base.Parallel;
import cutline.store.ObjectStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Future;

/**
 * Merges hundreds of lanes from a local copy of their blocks. The copy is fetched in large requests and is not
 * decompressed, and a lane that is read from it needs no buffers beyond its current block.
 */
final class LocalLanes {
    private static final int REQUEST_BYTES = 512 << 10;
    private static final int BYTES_IN_FLIGHT = 6 << 20;
    /** Few enough that small runs, which come whole with their indexes, are still cached when they are copied. */
    private static final int RUNS_AT_ONCE = ObjectStore.SIDE_BY_SIDE_CALLS;

    private final RunFetcher fetcher;
    private final Selection selection;
    private final LocalFile file = new LocalFile();
    private final Deque<Request> requests = new ArrayDeque<>();
    private long requestedBytes;

    /** {@code copies} is the list of the run's lane. */
    private record Wanted(RunRef run, List<Copy> copies) {}

    private record Request(Wanted wanted, Extent extent, Future<byte[]> bytes) {}

    private record Copy(String object, Block block, long position) {}

    private LocalLanes(RunFetcher fetcher, Selection selection) {
        this.fetcher = fetcher;
        this.selection = selection;
    }

    static Cursor<Version> merge(RunFetcher fetcher, List<Lane> lanes, Selection selection) {
        LocalLanes local = new LocalLanes(fetcher, selection);
        try {
            return local.merge(lanes);
        } catch (RuntimeException e) {
            local.requests.forEach(request -> request.bytes().cancel(false));
            local.file.close();
            throw e;
        }
    }

    private Cursor<Version> merge(List<Lane> lanes) {
        List<List<Copy>> copiesOfLanes = new ArrayList<>();
        List<Wanted> runs = new ArrayList<>();
        for (Lane lane : lanes) {
            List<Copy> copies = new ArrayList<>();
            copiesOfLanes.add(copies);
            lane.runs().forEach(run -> runs.add(new Wanted(run, copies)));
        }
        Lists.partition(runs, RUNS_AT_ONCE).forEach(this::copy);
        return Cursor.of(Cursor.merge(copiesOfLanes.stream().map(this::read).toList()), file::close);
    }

    private void copy(List<Wanted> runs) {
        List<Future<List<Block>>> selected = runs.stream()
                .map(wanted -> fetcher.ahead(() -> selection.blocks(fetcher.index(wanted.run()))))
                .toList();
        for (int i = 0; i < runs.size(); i++) {
            for (Extent extent : Extent.coalesce(Parallel.await(selected.get(i)), REQUEST_BYTES)) {
                request(runs.get(i), extent);
            }
        }
        while (!requests.isEmpty()) {
            receive();
        }
    }

    private void request(Wanted wanted, Extent extent) {
        while (!requests.isEmpty() && requestedBytes + extent.length() > BYTES_IN_FLIGHT) {
            receive();
        }
        requestedBytes += extent.length();
        requests.add(new Request(wanted, extent, fetcher.ahead(() -> fetcher.read(wanted.run(), extent))));
    }

    private void receive() {
        Request request = requests.remove();
        long shift = file.size() - request.extent().offset();
        file.append(Parallel.await(request.bytes()));
        requestedBytes -= request.extent().length();
        for (Block block : request.extent().blocks()) {
            request.wanted().copies().add(new Copy(request.wanted().run().object(), block, block.offset() + shift));
        }
    }

    private Cursor<Version> read(List<Copy> lane) {
        Iterator<Version> versions = Iterators.concat(Iterators.transform(lane.iterator(), this::read));
        return Cursor.of(versions, () -> {}).filter(version -> selection.contains(version.key()));
    }

    private Iterator<Version> read(Copy copy) {
        Block block = copy.block();
        return block.read(copy.object(), file.read(copy.position(), block.storedBytes()), block.offset());
    }
}
