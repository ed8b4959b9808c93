package cutline.restore.schema;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Rejected;
import cutline.mongo.Seeds;
import cutline.mongo.Server;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.ShardBytes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * Unsharded collections are restored on their database's primary shard. If clients have reached a new cluster first, MongoDB
 * has chosen that, and often the same for every database. Such a database is moved to the shard that its source was mapped
 * to, as long as it holds next to nothing, and nothing that the restore leaves alone. See journal/placement-by-bytes.md.
 */
public record HomeChoice(Hosts hosts, DesiredState desired) {
    /** A move copies what the database holds, and refuses writes to it meanwhile. */
    private static final long MOST_COPIED_BYTES = 16 << 20;

    private static final int RESTORED_FOR_EACH_COPIED_BYTE = 100;
    private static final long LEAST_WORTH_A_COPY = 1 << 20;

    public record Move(String db, String from, String to) {}

    /** In order of name. It changes nothing. */
    public List<Move> moves() {
        if (!hosts.isSharded() || desired.scope().as() != null) {
            return List.of();
        }
        ListMultimap<String, Planned> unsharded = Multimaps.index(
                desired.collections().stream().filter(each -> !each.isSharded()).toList(),
                each -> each.name().db());
        Map<String, String> homes = new TreeMap<>();
        hosts.config("databases", new BsonDocument())
                .forEach(row -> homes.put(Fields.text(row, "_id"), Fields.text(row, "primary")));
        List<Move> misplaced = homes.entrySet().stream()
                .filter(home -> unsharded.containsKey(home.getKey()))
                .map(home -> new Move(
                        home.getKey(),
                        home.getValue(),
                        desired.primaryShards().getOrDefault(home.getKey(), home.getValue())))
                .filter(move -> !move.from().equals(move.to()))
                .toList();
        return Parallel.flatMap(
                        Hosts.SIDE_BY_SIDE,
                        misplaced,
                        move -> isCheap(move, unsharded.get(move.db())) ? List.of(move) : List.<Move>of())
                .toList();
    }

    /** Before anything is staged. A database that the server will not move stays, and {@code onLeft} is told why. */
    public void moveAll(Consumer<String> onLeft) {
        Parallel.forEach(Hosts.SIDE_BY_SIDE, moves(), move -> {
            try {
                hosts.fence().check();
                hosts.router().change(Server.ADMIN, Fields.of("movePrimary", move.db(), "to", move.to()));
            } catch (Rejected rejected) {
                onLeft.accept("the unsharded collections of " + move.db() + " go to " + move.from() + " and not to "
                        + move.to() + ", as " + rejected.getMessage());
            }
        });
    }

    private boolean isCheap(Move move, List<Planned> restored) {
        long held = bytesHeld(move);
        if (held > MOST_COPIED_BYTES
                || !LiveCatalog.read(hosts, move.db()::equals).collections().keySet().stream()
                        .allMatch(name -> !name.inStaging()
                                && (!name.ordinary() || desired.scope().covers(name)))) {
            return false;
        }
        return held == 0
                || ShardBytes.of(
                                        desired.past(),
                                        restored.stream().map(Planned::source).toList())
                                .values()
                                .stream()
                                .mapToLong(Long::longValue)
                                .sum()
                        >= Math.max(LEAST_WORTH_A_COPY, RESTORED_FOR_EACH_COPIED_BYTE * held);
    }

    /** On its present home. */
    private long bytesHeld(Move move) {
        Set<String> home = hosts.shards().stream()
                .filter(shard -> shard.name().equals(move.from()))
                .map(shard -> Seeds.parse(shard.seeds()).name())
                .collect(Collectors.toSet());
        return hosts.router().run(move.db(), Server.command("dbStats")).getDocument("raw").entrySet().stream()
                .filter(stats -> home.contains(Seeds.parse(stats.getKey()).name()))
                .mapToLong(stats ->
                        stats.getValue().asDocument().getNumber("dataSize").longValue())
                .findAny()
                .orElse(Long.MAX_VALUE);
    }
}
