package cutline.mongo;

import com.mongodb.MongoWriteConcernException;
import com.mongodb.client.ClientSession;
import com.mongodb.connection.ServerDescription;
import java.util.Optional;
import org.bson.BsonObjectId;

/** Commits a transaction however far its group's majority lags. The driver alone gives up after 40 s. */
public final class MajorityCommit {
    private static final int WRITE_CONCERN_TIMEOUT = 64;

    private MajorityCommit() {}

    /** Through a router the driver's limit stands, as nothing there shows an election. */
    public static void commit(Endpoint group, ClientSession session) {
        Optional<BsonObjectId> election =
                group.server().client().getClusterDescription().getServerDescriptions().stream()
                        .filter(ServerDescription::isPrimary)
                        .findAny()
                        .map(ServerDescription::getElectionId)
                        .map(BsonObjectId::new);
        try {
            session.commitTransaction();
        } catch (MongoWriteConcernException e) {
            if (e.getCode() != WRITE_CONCERN_TIMEOUT || election.isEmpty()) {
                throw e;
            }
            // The primary has committed it, and only an election can take that back.
            group.awaitMajority();
            if (!election.get()
                    .equals(group.run(Server.ADMIN, Server.command("hello")).get("electionId"))) {
                throw e;
            }
        }
    }
}
