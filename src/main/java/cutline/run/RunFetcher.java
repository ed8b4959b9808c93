package cutline.run;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.base.Budget;
import cutline.base.Damaged;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Gets the indexes and blocks of runs from one store. All fetchers of a process share one budget for their caches. */
final class RunFetcher {
    /** A run this small is fetched whole, with its index, and a read this small is kept for its neighbours. */
    static final int SMALL_READ_BYTES = 64 << 10;

    /** Of a longer read, the blocks at the ends are too small a part to be worth keeping. */
    private static final int SHARING_READ_BYTES = 1 << 20;

    /** With a store 20 to 30 ms away, this is about the 5,500 requests a second that S3 allows. */
    static final int REQUESTS_AT_ONCE = 160;

    private static final long INDEX_CACHE_BYTES = Budget.shareOfProcess(12);
    private static final long READ_CACHE_BYTES = Budget.shareOfProcess(36);
    /** Of the indexes that are on their way, for all readers. Each is held twice while it is decoded. */
    private static final int OPENING_BYTES = Math.clamp(Budget.shareOfProcess(24), 1, Integer.MAX_VALUE);

    private static final Semaphore OPENING = new Semaphore(OPENING_BYTES, true);
    /** So that a reader which comes back now and then, as the self-check does, leaves an idle agent small. */
    private static final Duration FORGET_AFTER = Duration.ofSeconds(30);

    private static final Duration NEIGHBOUR_PATIENCE = Duration.ofMillis(250);

    private static final int MANY_VERSIONS = 20_000;

    private static final int ENTRY_OVERHEAD_BYTES = 400;
    private static final int BLOCK_OVERHEAD_BYTES = 80;

    private static final Cache<Place, RunIndex> INDEXES = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(FORGET_AFTER)
            .maximumWeight(INDEX_CACHE_BYTES)
            .<Place, RunIndex>weigher((_, index) -> ENTRY_OVERHEAD_BYTES
                    + index.filter().bits().length
                    + index.lastKeys().stream()
                            .mapToInt(key -> BLOCK_OVERHEAD_BYTES + key.bytes().length)
                            .sum())
            .build();
    private static final Cache<Place, byte[]> SMALL_READS = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(FORGET_AFTER)
            .maximumWeight(READ_CACHE_BYTES)
            .<Place, byte[]>weigher((place, bytes) -> ENTRY_OVERHEAD_BYTES + bytes.length)
            .build();

    private final ObjectStore store;
    private final Object identity = new Object();
    private final Semaphore requests = new Semaphore(REQUESTS_AT_ONCE, true);
    private final Map<Place, CountDownLatch> onTheirWay = new ConcurrentHashMap<>();

    RunFetcher(ObjectStore store) {
        this.store = store;
    }

    /** What {@link #index} fetches. */
    static long bytesToOpen(RunRef run) {
        return isSmall(run) ? run.storedBytes() : run.storedBytes() - run.indexOffset();
    }

    RunIndex index(RunRef run) {
        return index(run, true);
    }

    /**
     * For reading ranges, which ask a filter only about collections. So the cache need not keep the large filter of a run
     * that holds only one, and has room for ten times as many.
     */
    RunIndex indexForRanges(RunRef run) {
        return index(run, run.versions() < MANY_VERSIONS || !run.firstKey().sameCollection(run.lastKey()));
    }

    private RunIndex index(RunRef run, boolean withFilter) {
        long length = run.storedBytes() - run.indexOffset();
        if (run.indexOffset() < 0 || length <= 0 || length > Integer.MAX_VALUE) {
            throw new Damaged(run.object(), "the record that names it gives impossible sizes");
        }
        Place place = new Place(identity, run.object(), run.indexOffset(), (int) length);
        RunIndex index = INDEXES.getIfPresent(place);
        if (index == null || (withFilter && index.filter().equals(KeyFilter.PASSES_ALL))) {
            int held = Math.min(place.length(), OPENING_BYTES);
            OPENING.acquireUninterruptibly(held);
            try {
                index = LongKeys.oneAtATime(
                        length,
                        () -> reread(
                                run, List.of(), () -> RunIndex.decode(run, isSmall(run) ? whole(run) : get(place))));
                index = withFilter ? index : index.withoutFilter();
                INDEXES.put(place, index);
            } finally {
                OPENING.release(held);
            }
        }
        return index;
    }

    /** Throws unless each of the extent's blocks passes its checksum. */
    byte[] read(RunRef run, Extent extent) {
        return reread(run, extent.blocks(), () -> {
            byte[] bytes = bytesOf(run, extent);
            extent.blocks().forEach(block -> block.check(run.object(), bytes, extent.offset()));
            return bytes;
        });
    }

    /** For a reader that checks each block as it unpacks it, and takes one that fails from {@link #read}. */
    byte[] readUnchecked(RunRef run, Extent extent) {
        return reread(run, extent.blocks(), () -> bytesOf(run, extent));
    }

    /** The same for the blocks and the index in one request. Throws unless the index is sound. */
    byte[] readWhole(RunRef run) {
        return store.reread(() -> {
            byte[] bytes = get(placeOfWhole(run));
            StoredRun _ = StoredRun.of(run, bytes);
            return bytes;
        });
    }

    <T> Future<T> ahead(Supplier<T> reading) {
        return store.ahead(reading);
    }

    private byte[] bytesOf(RunRef run, Extent extent) {
        if (isSmall(run)) {
            int offset = (int) extent.offset();
            return Arrays.copyOfRange(whole(run), offset, offset + extent.length());
        }
        boolean hasNeighbours = extent.length() <= SMALL_READ_BYTES
                || (extent.length() <= SHARING_READ_BYTES && !run.firstKey().sameCollection(run.lastKey()));
        return hasNeighbours ? getSharingBlocks(run, extent) : get(placeOf(run, extent));
    }

    /** Neighbouring collections and ranges share the blocks at their ends. So those are kept, and not fetched again. */
    private byte[] getSharingBlocks(RunRef run, Extent extent) {
        endsOf(run, extent.blocks()).forEach(this::awaitNeighbour);
        byte[] bytes = new byte[extent.length()];
        Predicate<Block> recall = block -> {
            byte[] known = SMALL_READS.getIfPresent(placeOf(run, block));
            if (known != null) {
                System.arraycopy(known, 0, bytes, (int) (block.offset() - extent.offset()), known.length);
            }
            return known != null;
        };
        List<Block> missing = extent.blocks().stream().dropWhile(recall).toList().reversed().stream()
                .dropWhile(recall)
                .toList()
                .reversed();
        if (missing.isEmpty()) {
            return bytes;
        }
        Place place = placeOf(run, new Extent(missing));
        CountDownLatch ended = new CountDownLatch(1);
        endsOf(run, missing).forEach(end -> onTheirWay.put(end, ended));
        try {
            System.arraycopy(get(place), 0, bytes, (int) (place.offset() - extent.offset()), place.length());
            for (Block block :
                    place.length() <= SMALL_READ_BYTES ? missing : List.of(missing.getFirst(), missing.getLast())) {
                int start = (int) (block.offset() - extent.offset());
                SMALL_READS.put(placeOf(run, block), Arrays.copyOfRange(bytes, start, start + block.storedBytes()));
            }
            return bytes;
        } finally {
            endsOf(run, missing).forEach(end -> onTheirWay.remove(end, ended));
            ended.countDown();
        }
    }

    /** Only briefly, so that a request which hangs holds up no other. */
    private void awaitNeighbour(Place block) {
        CountDownLatch ended = onTheirWay.get(block);
        if (ended != null) {
            boolean _ = Uninterruptibles.awaitUninterruptibly(ended, NEIGHBOUR_PATIENCE);
        }
    }

    private List<Place> endsOf(RunRef run, List<Block> blocks) {
        return List.of(placeOf(run, blocks.getFirst()), placeOf(run, blocks.getLast()));
    }

    private <T> T reread(RunRef run, List<Block> blocks, Supplier<T> reading) {
        return store.reread(() -> {
            try {
                return reading.get();
            } catch (Damaged damaged) {
                SMALL_READS.invalidate(placeOfWhole(run));
                blocks.forEach(block -> SMALL_READS.invalidate(placeOf(run, block)));
                throw damaged;
            }
        });
    }

    private Place placeOf(RunRef run, Block block) {
        return new Place(identity, run.object(), block.offset(), block.storedBytes());
    }

    private Place placeOf(RunRef run, Extent extent) {
        return new Place(identity, run.object(), extent.offset(), extent.length());
    }

    private Place placeOfWhole(RunRef run) {
        return new Place(identity, run.object(), 0, (int) run.storedBytes());
    }

    static boolean isSmall(RunRef run) {
        return run.storedBytes() <= SMALL_READ_BYTES;
    }

    private byte[] whole(RunRef run) {
        Place place = placeOfWhole(run);
        byte[] bytes = SMALL_READS.getIfPresent(place);
        if (bytes == null) {
            bytes = get(place);
            SMALL_READS.put(place, bytes);
        }
        return bytes;
    }

    private byte[] get(Place place) {
        requests.acquireUninterruptibly();
        try {
            byte[] bytes = store.getRange(place.object(), place.offset(), place.length());
            if (bytes.length != place.length()) {
                throw new Damaged(place.object(), "it is cut short");
            }
            return bytes;
        } finally {
            requests.release();
        }
    }

    private record Place(Object fetcher, String object, long offset, int length) {}
}
