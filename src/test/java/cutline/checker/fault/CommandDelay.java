package cutline.checker.fault;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.checker.Dice;
import cutline.checker.record.Command;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** Holds back a few of the agents' commands to MongoDB, as a frozen agent or router would, and delivers them on request. */
public final class CommandDelay {
    /** One that sets a TTL is always held: users change that afterwards, so it would show if it took effect. */
    private static final String SETS_TTL = "expireAfterSeconds";

    private static final List<String> CHANGING = List.of(
            "applyOps",
            "collMod",
            "create",
            "createIndexes",
            "drop",
            "dropIndexes",
            "renameCollection",
            "shardCollection",
            "setUserWriteBlockMode",
            "insert",
            "update",
            "delete",
            "commitTransaction",
            "shutdown");
    /** Each costs its holder the lease, and five attempts without progress fail a restore. */
    private static final int MOST_HELD = 3;

    private static final int MOST_PASSED_FIRST = 4;
    private static final int OP_MSG = 2013;
    private static final int OP_CODE_OFFSET = 12;
    private static final int BODY_OFFSET = 21;
    private static final int MOST_CHARS = 300;
    private static final Set<String> CONTROL_TABLES = Set.of("cutline.state", "cutline.events", "cutline.commands");

    /** For each command's name, how many pass before one is held. */
    private final Map<String, Integer> countdowns = new HashMap<>();

    private final List<String> held = new ArrayList<>();
    private CountDownLatch delivered = new CountDownLatch(0);

    public synchronized void arm(Dice dice) {
        delivered = new CountDownLatch(1);
        countdowns.put(SETS_TTL, 0);
        dice.shuffled(CHANGING).stream()
                .limit(MOST_HELD - 1)
                .forEach(name -> countdowns.put(name, dice.below(MOST_PASSED_FIRST)));
    }

    public synchronized void disarm() {
        countdowns.clear();
    }

    /** Returns the commands that were held. */
    public synchronized List<String> deliver() {
        List<String> commands = List.copyOf(held);
        held.clear();
        delivered.countDown();
        return commands;
    }

    void admit(byte[] message, int port) {
        ByteBuffer bytes = ByteBuffer.wrap(message).order(ByteOrder.LITTLE_ENDIAN);
        if (bytes.getInt(OP_CODE_OFFSET) == OP_MSG) {
            gate(new RawBsonDocument(message, BODY_OFFSET, bytes.getInt(BODY_OFFSET)), port)
                    .ifPresent(Uninterruptibles::awaitUninterruptibly);
        }
    }

    private synchronized Optional<CountDownLatch> gate(BsonDocument command, int port) {
        String verb = command.getFirstKey();
        String name = verb.equals("applyOps") && command.toJson().contains(SETS_TTL) ? SETS_TTL : verb;
        if (!countdowns.containsKey(name)
                || CONTROL_TABLES.contains(Command.text(command, verb))
                || countdowns.merge(name, -1, Integer::sum) != -1) {
            return Optional.empty();
        }
        held.add(Ascii.truncate(command.toJson(), MOST_CHARS, "...") + " to port " + port);
        return Optional.of(delivered);
    }
}
