package cutline.restore.load;

import com.mongodb.MongoException;
import cutline.mongo.Server;
import cutline.restore.target.Endpoint;
import org.bson.BsonValue;

/** Confirms writes that only the primary has acknowledged. Create it before the first of them. */
final class Barrier {
    private final Endpoint group;
    private final BsonValue election;

    Barrier(Endpoint group) {
        this.group = group;
        this.election = election(group);
    }

    /** Returns once a majority holds every write acknowledged so far. After an election some may be gone, so it throws. */
    void await() {
        group.awaitMajority();
        requireNoElection();
    }

    void requireNoElection() {
        if (!election(group).equals(election)) {
            throw new MongoException("an election may have undone writes since the last saved progress");
        }
    }

    private static BsonValue election(Endpoint group) {
        BsonValue id = group.run(Server.ADMIN, Server.command("hello")).get("electionId");
        if (id == null) {
            throw new MongoException("the primary has stepped down");
        }
        return id;
    }
}
