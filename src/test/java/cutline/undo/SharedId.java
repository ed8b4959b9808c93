package cutline.undo;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * The documents of two tenants under one id. With an even id they live side by side, under the shard keys 0 and 1. With an
 * odd one tenant 1's follows tenant 0's, and each also visits a second key, 2 higher, whose range can be moved.
 */
final class SharedId {
    private SharedId() {}

    static List<RandomHistory> draw(int id, int seed) {
        return IntStream.range(0, 2).mapToObj(tenant -> draw(id, tenant, seed)).toList();
    }

    private static RandomHistory draw(int id, int tenant, int seed) {
        List<@Nullable BsonDocument> drawn =
                RandomHistory.draw(Objects.hash(seed, id, tenant)).states();
        boolean inTurn = id % 2 == 1;
        int handover = 1 + new Random(Objects.hash(seed, id)).nextInt(drawn.size());
        List<@Nullable BsonDocument> states = new ArrayList<>();
        BsonValue key = null;
        for (BsonDocument state : drawn) {
            if (state == null || (inTurn && (states.size() < handover) != (tenant == 0))) {
                states.add(null);
                continue;
            }
            // Under another key than it was deleted with, it would be a third document.
            if (key == null || states.getLast() != null) {
                key = new BsonInt32(tenant + (inTurn ? 2 * state.getInt32("k").getValue() : 0));
            }
            states.add(state.clone()
                    .append("_id", new BsonInt32(id))
                    .append("k", key)
                    .append("tenant", new BsonInt32(tenant)));
        }
        return new RandomHistory(id, states);
    }
}
