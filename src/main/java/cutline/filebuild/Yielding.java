package cutline.filebuild;

import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonInt64;

/** Decides what share of the time a build may work, from what its member reports. */
final class Yielding {
    /** The agents' own reads and writes stay below this. */
    private static final double SERVING_OPERATIONS_A_SECOND = 100;

    private static final double SERVING_SHARE = 0.25;
    private static final List<String> COUNTERS = List.of("opcounters", "opcountersRepl");
    private static final List<String> OPERATIONS = List.of("insert", "query", "update", "delete");

    private long operations;
    private long uptimeMillis = Long.MAX_VALUE;
    private double share = 1;

    synchronized double shareAfter(BsonDocument serverStatus) {
        long counted = COUNTERS.stream()
                .map(name -> serverStatus.getDocument(name, new BsonDocument()))
                .flatMapToLong(counters -> OPERATIONS.stream().mapToLong(name -> number(counters, name)))
                .sum();
        long uptime = number(serverStatus, "uptimeMillis");
        if (uptime > uptimeMillis) {
            double rate = 1000.0 * (counted - operations) / (uptime - uptimeMillis);
            share = rate > SERVING_OPERATIONS_A_SECOND ? SERVING_SHARE : 1;
        }
        operations = counted;
        uptimeMillis = uptime;
        return share;
    }

    private static long number(BsonDocument document, String name) {
        return document.getNumber(name, new BsonInt64(0)).longValue();
    }
}
