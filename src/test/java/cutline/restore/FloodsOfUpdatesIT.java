package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.archive.Archive;
import cutline.archive.Unexamined;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.store.server.LocalStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The log does not read a flood of updates back where it knows of no irregular document. One may arrive by any way, and the store
 * must still give what the server holds. {@code -Dflood.seed} draws other histories.
 */
class FloodsOfUpdatesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int DOCUMENTS = 2500;
    private static final String PAD = "p".repeat(100);
    private static final String REPEATS = "{x: 1, pad: '%s', x: 2}".formatted(PAD);
    private static final List<String> AMBIGUOUS_IF_REPEATED =
            List.of("{$unset: {'in.x': 1}}", "{$rename: {'in.x': 'in.y'}}", "{$unset: {'in.x': 1}, $push: {list: 1}}");
    private static final List<String> OTHERS =
            List.of("{$inc: {n: 1}}", "{$push: {list: 2}}", "{$set: {'list.0': 3}}", "{$set: {added: {a: 1}}}");

    private enum Arrival {
        NEVER,
        INSERTED,
        REPLACED,
        SET,
        IN_THE_FLOODS_TRANSACTION
    }

    private final Random random = new Random(Integer.getInteger("flood.seed", 0));

    @Test
    void whatIsStoredIsWhatTheServerHolds() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1));
        Rewinding db = Rewinding.in(sandbox, "flood");
        List<Arrival> arrivals = new ArrayList<>(Arrays.asList(Arrival.values()));
        Collections.shuffle(arrivals.subList(1, arrivals.size()), random);
        String regular = "{_id: %d, n: 0, list: [0], in: {x: 1, pad: '" + PAD + "'}}";
        arrivals.forEach(each -> db.insert(each.name(), DOCUMENTS, regular::formatted));
        db.insert("later", DOCUMENTS, regular::formatted);
        Rewinding.backedUp(sandbox);

        for (Arrival arrival : arrivals) {
            db.update(arrival.name(), "{}", draw(OTHERS));
            flood(db, arrival.name(), arrival);
            db.update(arrival.name(), "{}", draw(OTHERS));
            db.remember();
        }
        Archive archive = new Archive(
                LAB.closing(LocalStore.connect(sandbox.store().endpoint(), cutline.lab.sandbox.LocalStore.PREFIX)));
        assertThat(archive.log(archive.contents().groups().getFirst().id())
                        .tail()
                        .state()
                        .unexaminedAfter(ClusterTime.MIN, ClusterTime.MAX))
                .extracting(Unexamined::collection)
                .contains(db.uuid(Arrival.NEVER.name()));

        // Only the store can tell the next holder of this one.
        raw(db, "later").insertOne(irregular(DOCUMENTS));
        db.remember();
        sandbox.cluster().members().forEach(member -> sandbox.startAgent(member, AgentSpec.beside(member)));
        flood(db, "later", Arrival.NEVER);

        Snapshot end = db.remember();
        sandbox.cli().json("backup", "--wait-for-lock", "5min");
        assertThat(archive.withdrawals().read()).isEmpty();
        db.restoring().restore(end);
        db.restoring().assertHolds(end);
    }

    /** In one transaction, and so in one slice. */
    private void flood(Rewinding db, String name, Arrival arrival) {
        MongoCollection<RawBsonDocument> collection = raw(db, name);
        int id = DOCUMENTS - 1 - random.nextInt(100);
        switch (arrival) {
            case INSERTED -> collection.insertOne(irregular(DOCUMENTS));
            case REPLACED -> collection.replaceOne(Filters.eq(id), irregular(id));
            case SET ->
                collection.updateOne(
                        Filters.eq(id), Fields.of("$set", Fields.of("in", RawBsonDocument.parse(REPEATS))));
            case NEVER, IN_THE_FLOODS_TRANSACTION -> {}
        }
        BsonDocument update = BsonDocument.parse(draw(AMBIGUOUS_IF_REPEATED));
        try (ClientSession session = db.restoring().client().startSession()) {
            session.withTransaction(() -> {
                if (arrival == Arrival.IN_THE_FLOODS_TRANSACTION) {
                    collection.insertOne(session, irregular(DOCUMENTS));
                }
                return collection.updateMany(session, new BsonDocument(), update);
            });
        }
    }

    private static MongoCollection<RawBsonDocument> raw(Rewinding db, String name) {
        return db.collection(name).withDocumentClass(RawBsonDocument.class);
    }

    private static RawBsonDocument irregular(int id) {
        return RawBsonDocument.parse("{_id: %d, n: 0, list: [0], in: %s}".formatted(id, REPEATS));
    }

    private String draw(List<String> updates) {
        return updates.get(random.nextInt(updates.size()));
    }
}
