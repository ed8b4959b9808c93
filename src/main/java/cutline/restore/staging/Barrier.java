package cutline.restore.staging;

import com.mongodb.MongoException;
import cutline.mongo.Endpoint;

/** Confirms writes that only the primary has acknowledged. Create it before the first of them. */
final class Barrier {
    private final Endpoint group;
    private final String election;

    Barrier(Endpoint group) {
        this.group = group;
        this.election = group.election();
    }

    /** Returns once a majority holds every write acknowledged so far. After an election some may be gone, so it throws. */
    void await() {
        group.awaitMajority();
        requireNoElection();
    }

    void requireNoElection() {
        if (!group.election().equals(election)) {
            throw new MongoException("an election may have undone writes since the last saved progress");
        }
    }
}
