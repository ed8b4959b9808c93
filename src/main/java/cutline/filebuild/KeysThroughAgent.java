package cutline.filebuild;

import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.filebuild.BuildMessages.Answer;
import cutline.filebuild.BuildMessages.Question;
import cutline.index.KeyServer;
import cutline.work.Cause;
import cutline.work.Work;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.bson.BsonDocument;

/** A build's way to a server. The agent asks for it, so the build needs no login, no certificate and no driver. */
final class KeysThroughAgent implements KeyServer {
    /** Bounds what the agent holds. A larger question goes alone. */
    private static final int MOST_OPEN_BYTES = 8 << 20;

    private final Semaphore room = new Semaphore(MOST_OPEN_BYTES, true);
    private final Consumer<Question> agent;
    private final AtomicLong numbers = new AtomicLong();
    private final Map<Long, BlockingQueue<Answer>> waiting = new ConcurrentHashMap<>();

    KeysThroughAgent(Consumer<Question> agent) {
        this.agent = agent;
    }

    @Override
    public Optional<List<byte[]>> aggregate(BsonDocument command) {
        byte[] bytes = RawDocument.of(command).copy();
        int share = Math.min(bytes.length, MOST_OPEN_BYTES);
        try (Work.Scope _ = Work.awaiting(Cause.SERVER)) {
            room.acquire(share);
            try {
                return ask(new Question(numbers.incrementAndGet(), bytes)).documents();
            } finally {
                room.release(share);
            }
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }

    private Answer ask(Question question) throws InterruptedException {
        BlockingQueue<Answer> answer = new ArrayBlockingQueue<>(1);
        waiting.put(question.number(), answer);
        agent.accept(question);
        return answer.take();
    }

    void receive(Answer answer) {
        Optional.ofNullable(waiting.remove(answer.number())).ifPresent(asker -> asker.add(answer));
    }
}
