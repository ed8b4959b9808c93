package cutline.restore.protocol;

import cutline.base.Failure;
import cutline.base.Units;
import java.util.List;

/** A client has changed something although writes were blocked. The leader adds who that may have been. */
public final class PastTheBlock extends Failure {
    public PastTheBlock(String change) {
        super(describe(change));
    }

    static String describe(String change) {
        return "a client got past the write block (" + change + ")";
    }

    /** What to do about it. */
    static String advice(Target target) {
        List<String> clients = target.privilegedClients();
        return clients.isEmpty()
                ? "stop the clients that log in with the root or restore role"
                : "stop " + Units.some(clients) + ", whose role lets it pass";
    }
}
