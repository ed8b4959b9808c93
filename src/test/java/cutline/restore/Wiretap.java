package cutline.restore;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.bson.RawDocument;
import cutline.kit.Lab;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.store.server.Cable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.bson.BsonDocument;

/** Starts a sandbox's agents so that a test sees each command that they send, and can stop one on its way. */
final class Wiretap {
    private static final int OP_MSG = 2013;
    private static final int OPCODE_AT = 12;
    private static final int BODY_AT = 21;

    private final Sandbox sandbox;
    private final Queue<Sent> recorded = new ConcurrentLinkedQueue<>();
    private final AtomicReference<Trigger> trigger = new AtomicReference<>();
    private volatile Predicate<BsonDocument> recording = _ -> false;

    record Sent(Child agent, Node server, BsonDocument command) {}

    private record Trigger(Predicate<BsonDocument> matches, Consumer<Sent> action) {}

    /** A command that its sender has handed over, and that no server has seen. */
    static final class Held {
        private final AtomicReference<Sent> sent = new AtomicReference<>();
        private final CountDownLatch released = new CountDownLatch(1);

        Sent await() {
            return Await.value("the command", () -> Optional.ofNullable(sent.get()));
        }

        void deliver() {
            released.countDown();
        }
    }

    Wiretap(Lab lab, Sandbox sandbox) throws IOException {
        this.sandbox = sandbox;
        for (Node member : sandbox.cluster().members()) {
            Cable cable = lab.closing(new Cable((message, port) -> see(member, port, message)));
            sandbox.startAgent(member, AgentSpec.of(member.uri() + cable.uriOptions()));
        }
    }

    /** The commands that pass {@code wanted} while {@code work} runs. */
    List<Sent> record(Predicate<BsonDocument> wanted, Runnable work) {
        recorded.clear();
        recording = wanted;
        work.run();
        recording = _ -> false;
        return List.copyOf(recorded);
    }

    /** Freezes the agent that sends the next such command, which waits until it is delivered. */
    Held freezeSenderOf(Predicate<BsonDocument> command) {
        Held held = new Held();
        trigger.set(new Trigger(command, sent -> {
            sent.agent().pause();
            held.sent.set(sent);
            Uninterruptibles.awaitUninterruptibly(held.released);
        }));
        return held;
    }

    /** Freezes the server that the next such command is for, which finds it waiting when it wakes. */
    Held freezeReceiverOf(Predicate<BsonDocument> command) {
        Held held = new Held();
        trigger.set(new Trigger(command, sent -> {
            sent.server().pause();
            held.sent.set(sent);
        }));
        return held;
    }

    private void see(Node member, int port, byte[] message) {
        ByteBuffer bytes = ByteBuffer.wrap(message).order(ByteOrder.LITTLE_ENDIAN);
        if (bytes.getInt(OPCODE_AT) != OP_MSG) {
            return;
        }
        BsonDocument command = RawDocument.of(Arrays.copyOfRange(message, BODY_AT, BODY_AT + bytes.getInt(BODY_AT)))
                .decode();
        if (recording.test(command)) {
            recorded.add(sent(member, port, command));
        }
        Trigger armed = trigger.get();
        if (armed != null && armed.matches().test(command) && trigger.compareAndSet(armed, null)) {
            armed.action().accept(sent(member, port, command));
        }
    }

    private Sent sent(Node member, int port, BsonDocument command) {
        Node server = sandbox.cluster().nodes().stream()
                .filter(node -> node.port() == port)
                .findAny()
                .orElseThrow();
        return new Sent(sandbox.agent(member), server, command);
    }
}
