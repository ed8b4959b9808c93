package cutline.filebuild;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.AtomicLongMap;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.base.CheckedBytes;
import cutline.base.Records;
import cutline.filebuild.peers.Peers;
import cutline.filebuild.share.Ask;
import cutline.filebuild.share.Bulletin;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/** A group whose members call each other through pipes, with whatever trouble a test puts in the way. */
final class MemoryPeers implements AutoCloseable {
    private final int members;
    private final Map<Integer, Peers.Handler> handlers = new ConcurrentHashMap<>();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final AtomicLongMap<Integer> stretchBytes = AtomicLongMap.create();
    private final Map<Integer, Bulletin> bulletins = new ConcurrentHashMap<>();
    private volatile Trouble trouble = _ -> {};

    /** Some bytes of a reply, which may be changed. It is of bulletins if no {@code stretches} were asked for. */
    record Write(int from, int to, List<Integer> stretches, byte[] bytes) {}

    /** It may throw, wait or change the bytes. */
    interface Trouble {
        void before(Write write) throws IOException;
    }

    MemoryPeers(int members) {
        this.members = members;
    }

    void suffer(Trouble next) {
        trouble = next;
    }

    long stretchBytesTo(int member) {
        return stretchBytes.get(member);
    }

    /** How many whole stretches it has last said that it has. */
    int offeredBy(int member) {
        Bulletin latest = bulletins.get(member);
        return latest == null ? 0 : BitSet.valueOf(latest.offered()).cardinality();
    }

    boolean hasQueued(int member) {
        Bulletin latest = bulletins.get(member);
        return latest != null && latest.queued().length > 0;
    }

    Set<Integer> doubters() {
        return Set.copyOf(Maps.filterValues(bulletins, Bulletin::hasDoubt).keySet());
    }

    /** Holds this thread for the rest of the test. */
    void freeze() throws IOException {
        Uninterruptibles.awaitUninterruptibly(closed);
        throw new IOException("the test is over");
    }

    Peers of(int self) {
        return new Peers() {
            @Override
            public int members() {
                return members;
            }

            @Override
            public int self() {
                return self;
            }

            @Override
            public void serve(Handler handler) {
                handlers.put(self, handler);
                Thread.ofPlatform().daemon().start(() -> watch(self, this));
            }

            @Override
            public InputStream call(int member, byte[] request) throws IOException {
                Handler handler = handlers.get(member);
                if (handler == null || closed.getCount() == 0) {
                    throw new IOException("connection refused");
                }
                Pipe pipe = Pipe.open();
                Thread.ofPlatform().daemon().start(() -> answer(handler, request, member, self, pipe));
                return Channels.newInputStream(pipe.source());
            }
        };
    }

    @Override
    public void close() {
        closed.countDown();
    }

    /** As a caller that no trouble reaches. */
    private void watch(int member, Peers peers) {
        try (DataInputStream in = new DataInputStream(peers.call(member, Records.toBytes(Ask.FOR_BULLETINS)))) {
            while (closed.getCount() > 0) {
                bulletins.put(member, Records.fromBytes(CheckedBytes.read(in), Bulletin.class));
            }
        } catch (IOException _) {
            // Its build has ended.
        }
    }

    private void answer(Peers.Handler handler, byte[] request, int from, int to, Pipe pipe) {
        List<Integer> stretches = Records.fromBytes(request, Ask.class).stretches();
        try (OutputStream sink = Channels.newOutputStream(pipe.sink())) {
            handler.answer(request, new OutputStream() {
                @Override
                public void write(int one) throws IOException {
                    write(new byte[] {(byte) one}, 0, 1);
                }

                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    Write write = new Write(from, to, stretches, Arrays.copyOfRange(bytes, offset, offset + length));
                    if (closed.getCount() == 0) {
                        throw new IOException("the test is over");
                    }
                    if (from != to) {
                        trouble.before(write);
                    }
                    sink.write(write.bytes());
                    stretchBytes.addAndGet(to, stretches.isEmpty() ? 0 : length);
                }
            });
        } catch (IOException | RuntimeException _) {
            // The caller sees its reply end early.
        }
    }
}
