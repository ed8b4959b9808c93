package cutline.restore;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Node;
import java.util.concurrent.CompletableFuture;
import org.bson.Document;

/** A {@code $out} from {@code shop.carts} to {@code shop.report}, held between its last insert and its rename. */
final class HeldOut implements AutoCloseable {
    private static final String POINT = "outWaitBeforeTempCollectionRename";
    /** Its first batch is empty, so it works in a getMore. */
    private static final String AGGREGATE =
            "{aggregate: 'carts', pipeline: [{$limit: 1}, {$out: 'report'}], cursor: {batchSize: 0}}";

    private final Node shard;
    private final CompletableFuture<Boolean> succeeded;

    /** It goes to the shard, as a router would run it at once. */
    HeldOut(Node shard) {
        this.shard = shard;
        long entered = hold("alwaysOn").get("count", Number.class).longValue();
        this.succeeded = CompletableFuture.runAsync(() -> aggregate(shard.client()), Thread::startVirtualThread)
                .handle((_, error) -> error == null);
        shard.admin(new Document("waitForFailPoint", POINT)
                .append("timesEntered", entered + 1)
                .append("maxTimeMS", Await.PATIENCE.toMillis()));
    }

    /** Lets it go on, and tells whether it ended without an error. */
    boolean finish() {
        Await.until("its shard to answer", () -> hold("off").containsKey("ok"));
        return succeeded.join();
    }

    @Override
    public void close() {
        boolean _ = finish();
    }

    private static void aggregate(MongoClient client) {
        MongoDatabase shop = client.getDatabase("shop");
        try (ClientSession session = client.startSession()) {
            Document cursor =
                    shop.runCommand(session, Document.parse(AGGREGATE)).get("cursor", Document.class);
            shop.runCommand(session, new Document("getMore", cursor.get("id")).append("collection", "carts"));
        }
    }

    private Document hold(String mode) {
        return shard.admin(new Document("configureFailPoint", POINT)
                .append("mode", mode)
                .append("data", new Document("shouldCheckForInterrupt", true)));
    }
}
