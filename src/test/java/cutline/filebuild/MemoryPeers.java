package cutline.filebuild;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.base.Records;
import cutline.filebuild.peers.Peers;
import cutline.filebuild.share.Ask;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;

/** A group whose members call each other through pipes, with whatever trouble a test puts in the way. */
final class MemoryPeers implements AutoCloseable {
    private final int members;
    private final Map<Integer, Peers.Handler> handlers = new ConcurrentHashMap<>();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final AtomicLong stretchBytes = new AtomicLong();
    private volatile Trouble trouble = _ -> {};

    /** Some bytes of a reply, which may be changed. */
    record Write(int from, int to, boolean isStretch, byte[] bytes) {}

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

    /** What all members have sent of stretches. */
    long stretchBytes() {
        return stretchBytes.get();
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

    private void answer(Peers.Handler handler, byte[] request, int from, int to, Pipe pipe) {
        boolean isStretch = !Records.fromBytes(request, Ask.class).stretches().isEmpty();
        try (OutputStream sink = Channels.newOutputStream(pipe.sink())) {
            handler.answer(request, new OutputStream() {
                @Override
                public void write(int one) throws IOException {
                    write(new byte[] {(byte) one}, 0, 1);
                }

                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    Write write = new Write(from, to, isStretch, Arrays.copyOfRange(bytes, offset, offset + length));
                    if (closed.getCount() == 0) {
                        throw new IOException("the test is over");
                    }
                    trouble.before(write);
                    sink.write(write.bytes());
                    stretchBytes.addAndGet(isStretch ? length : 0);
                }
            });
        } catch (IOException | RuntimeException _) {
            // The caller sees its reply end early.
        }
    }
}
