package cutline.checker.act;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.client.MongoDatabase;
import cutline.checker.Dice;
import cutline.checker.record.History;
import cutline.checker.record.Intrusion;
import cutline.checker.record.Key;
import cutline.checker.record.Names;
import cutline.checker.record.Seen;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.Document;
import org.jspecify.annotations.Nullable;

/**
 * A client that changes one restore's staging once, at a random moment. It names the collection's UUID too, so it never
 * creates one, and never reaches one that has been switched in.
 */
final class Intruder {
    /** NamespaceNotFound, CollectionUUIDMismatch, UserWritesBlocked. */
    private static final Set<Integer> DID_NOTHING = Set.of(26, 361, 371);

    private static final int LONGEST_WAIT_S = 2;
    /** Far above the clients' own. */
    private static final int NUMBER = 1_000_000_000;

    private enum Kind {
        INSERT,
        UPDATE,
        DELETE,
        INDEX
    }

    private record Staging(MongoDatabase owner, String name, BsonValue uuid) {}

    private final Database database;
    private final History history;
    private final Dice dice;
    private final Duration wait;
    private @Nullable Instant firstFilled;
    private boolean intruded;

    Intruder(Database database, History history, Dice dice) {
        this.database = database;
        this.history = history;
        this.dice = dice;
        this.wait = dice.seconds(0, LONGEST_WAIT_S);
    }

    /** The wait counts from the first staged document, so that many writes land between the read-back and the switch. */
    void step() {
        try {
            List<Staging> all = intruded ? List.of() : staging();
            if (all.isEmpty()) {
                return;
            }
            Staging chosen = dice.pick(all);
            if (firstFilled == null
                    && chosen.owner().getCollection(chosen.name()).find().first() != null) {
                firstFilled = Instant.now();
            }
            if (firstFilled != null && Instant.now().isAfter(firstFilled.plus(wait))) {
                intrude(chosen);
            }
        } catch (MongoException e) {
            history.note("looking for staging failed: " + e.getMessage());
        }
    }

    private List<Staging> staging() {
        List<Staging> found = new ArrayList<>();
        for (String name : List.of(Names.STEADY, Names.CHURN)) {
            MongoDatabase owner = database.client().getDatabase(name);
            for (BsonDocument listed : owner.listCollections(BsonDocument.class).into(new ArrayList<>())) {
                String collection = listed.getString("name").getValue();
                // A restore tries its views under staging names too, and those have no UUID.
                if (Names.isStaging(name + "." + collection)
                        && listed.getDocument("info").containsKey("uuid")) {
                    found.add(new Staging(
                            owner, collection, listed.getDocument("info").getBinary("uuid")));
                }
            }
        }
        return found;
    }

    private void intrude(Staging staging) {
        Kind kind = dice.pick(List.of(Kind.values()));
        Instant sent = Instant.now();
        intruded = mayHaveChanged(staging, command(kind, staging.name()).append("collectionUUID", staging.uuid()));
        if (intruded) {
            history.add(new Intrusion(kind + " in " + staging.owner().getName() + "." + staging.name(), sent));
        }
    }

    private Document command(Kind kind, String name) {
        Document some = new Document(Seen.NUMBER, new Document("$mod", List.of(5, dice.below(5))));
        return switch (kind) {
            case INSERT ->
                new Document("insert", name)
                        .append(
                                "documents",
                                List.of(Database.document(new Key(Names.CHURN, NUMBER + dice.below(NUMBER)), 0, dice)));
            case UPDATE ->
                new Document("update", name)
                        .append(
                                "updates",
                                List.of(new Document("q", some)
                                        .append("u", Document.parse("{$inc: {intruder: 1}}"))
                                        .append("multi", true)));
            case DELETE ->
                new Document("delete", name).append("deletes", List.of(new Document("q", some).append("limit", 0)));
            case INDEX ->
                new Document("createIndexes", name)
                        .append("indexes", List.of(Document.parse("{key: {intruder: 1}, name: 'intruder'}")));
        };
    }

    private static boolean mayHaveChanged(Staging staging, Document command) {
        try {
            Document reply = staging.owner().runCommand(command);
            // The reply to createIndexes has no count.
            return reply.getInteger("n", 1) > 0
                    || reply.getList("writeErrors", Document.class, List.of()).stream()
                            .anyMatch(error -> !DID_NOTHING.contains(error.getInteger("code")));
        } catch (MongoException e) {
            return !(e instanceof MongoCommandException && DID_NOTHING.contains(e.getCode()));
        }
    }
}
