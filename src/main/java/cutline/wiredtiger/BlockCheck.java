package cutline.wiredtiger;

import cutline.base.Parallel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Compares every block of a table file with the checksum that its parent has for it. It reads neighbouring blocks in one
 * request, past the page cache, and unpacks no leaf, so it misses overflow items, which we never write.
 *
 * <p>It goes in key order and remembers how far it has come. So it can follow a table that a server is changing, from one
 * checkpoint to the next.
 */
public final class BlockCheck {
    private static final int LEAVES_AT_ONCE = 4096;

    /** All their children are then held in memory. */
    private static final int PARENTS_AT_ONCE = 32;

    private record Page(Subtree tree, int depth) {
        long offset() {
            return tree.address().offset();
        }

        long end() {
            return offset() + tree.address().size();
        }
    }

    private static final class Damage extends RuntimeException {
        Damage(String what) {
            super(what);
        }
    }

    private final Path path;
    private final Compressor compressor;
    private final TableDisk buffers;
    private final int threads;
    private final LongConsumer onRead;
    private byte[] checkedBefore = new byte[0];
    private int leafDepth = Integer.MAX_VALUE;

    /** {@code onRead} gets the size of each request, from any of the {@code threads}, and may throw to end the check. */
    public BlockCheck(Path path, Compressor compressor, TableDisk buffers, int threads, LongConsumer onRead) {
        this.path = path;
        this.compressor = compressor;
        this.buffers = buffers;
        this.threads = threads;
        this.onRead = onRead;
    }

    /**
     * Names a block that is not as {@code checkpoint} has it, among the keys that no earlier call has passed.
     *
     * @throws CorruptFile if a block is intact and cannot be understood
     */
    public Optional<String> findDamage(String checkpoint) {
        try (DirectFile file = DirectFile.openToRead(path)) {
            if (!Arrays.equals(block(file, new BlockAddress(0, Blocks.UNIT, 0)), Blocks.fileHeader())) {
                throw new Damage("its header has changed");
            }
            Checkpoint.parse(checkpoint).ifPresent(newest -> {
                Stream.concat(Stream.ofNullable(newest.allocated()), Stream.ofNullable(newest.free()))
                        .forEach(list -> requireChecksum(block(file, list), list));
                walk(file, newest.root());
            });
            return Optional.empty();
        } catch (Damage damage) {
            return Optional.of(path + ": " + damage.getMessage());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path, e);
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new CorruptFile(path, String.valueOf(e.getMessage()), e);
        }
    }

    private void walk(DirectFile file, BlockAddress root) {
        Deque<Page> unread = new ArrayDeque<>(List.of(new Page(new Subtree(new byte[0], root), 0)));
        while (!unread.isEmpty()) {
            if (!isPassed(unread.getFirst().tree().separator())) {
                checkedBefore = unread.getFirst().tree().separator();
            }
            List<Page> batch = takeBatch(unread);
            Map<Long, List<Subtree>> childrenAt = new ConcurrentHashMap<>();
            List<List<Page>> requests = requests(batch);
            if (threads == 1 || requests.size() == 1) {
                requests.forEach(request -> check(file, request, childrenAt));
            } else {
                Parallel.forEach(threads, requests, request -> check(file, request, childrenAt));
            }
            for (Page page : batch.reversed()) {
                List<Subtree> children = childrenAt.get(page.offset());
                if (children == null) {
                    leafDepth = page.depth();
                    continue;
                }
                for (Subtree child : children.reversed()) {
                    unread.addFirst(new Page(child, page.depth() + 1));
                    if (isPassed(child.separator())) {
                        break;
                    }
                }
            }
        }
    }

    /** Whether all the keys before this one have been checked. */
    private boolean isPassed(byte[] key) {
        return Arrays.compareUnsigned(key, checkedBefore) <= 0;
    }

    private List<Page> takeBatch(Deque<Page> unread) {
        int depth = unread.getFirst().depth();
        int most = depth >= leafDepth ? LEAVES_AT_ONCE : PARENTS_AT_ONCE;
        List<Page> batch = new ArrayList<>();
        while (!unread.isEmpty() && unread.getFirst().depth() == depth && batch.size() < most) {
            batch.add(unread.removeFirst());
        }
        return batch;
    }

    /** Runs of pages that lie next to each other. */
    private static List<List<Page>> requests(List<Page> pages) {
        List<List<Page>> requests = new ArrayList<>();
        for (Page page :
                pages.stream().sorted(Comparator.comparingLong(Page::offset)).toList()) {
            if (requests.isEmpty()
                    || requests.getLast().getLast().end() != page.offset()
                    || page.end() - requests.getLast().getFirst().offset() > TableDisk.BUFFER_BYTES) {
                requests.add(new ArrayList<>());
            }
            requests.getLast().add(page);
        }
        return requests;
    }

    private void check(DirectFile file, List<Page> request, Map<Long, List<Subtree>> childrenAt) {
        long start = request.getFirst().offset();
        ByteBuffer buffer = read(file, start, Math.toIntExact(request.getLast().end() - start));
        byte[] block = new byte[0];
        for (Page page : request) {
            BlockAddress address = page.tree().address();
            block = Bytes.withRoom(block, address.size());
            buffer.get(Math.toIntExact(page.offset() - start), block, 0, address.size());
            requireChecksum(block, address);
            if (Blocks.type(block) == Blocks.INTERNAL) {
                TreeWalk parser = new TreeWalk(
                        (wanted, into) -> System.arraycopy(block(file, wanted), 0, into, 0, wanted.size()),
                        compressor,
                        new EntrySum());
                childrenAt.put(page.offset(), parser.childrenOf(page.tree()));
            }
        }
        buffers.giveBack(buffer);
    }

    private byte[] block(DirectFile file, BlockAddress address) {
        ByteBuffer buffer = read(file, address.offset(), address.size());
        byte[] block = new byte[address.size()];
        buffer.get(0, block);
        buffers.giveBack(buffer);
        return block;
    }

    private ByteBuffer read(DirectFile file, long offset, int length) {
        onRead.accept(length);
        ByteBuffer buffer = buffers.borrow(length).limit(length);
        try {
            file.read(buffer, offset);
        } catch (IOException e) {
            throw new Damage("the blocks at " + offset + " cannot be read: " + e.getMessage());
        }
        return buffer;
    }

    private static void requireChecksum(byte[] block, BlockAddress address) {
        if (!Blocks.hasChecksumOf(block, address)) {
            throw new Damage("the block at " + address.offset() + " fails its checksum");
        }
    }
}
