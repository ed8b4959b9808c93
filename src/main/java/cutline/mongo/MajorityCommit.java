package cutline.mongo;

import com.google.common.base.Stopwatch;
import com.mongodb.MongoSocketReadTimeoutException;
import com.mongodb.MongoWriteConcernException;
import com.mongodb.client.ClientSession;
import com.mongodb.connection.ServerDescription;
import java.util.Optional;
import org.bson.BsonObjectId;

/** Commits a transaction however far its group's majority lags. The driver alone gives up after 40 s. */
public final class MajorityCommit {
    private static final int WRITE_CONCERN_TIMEOUT = 64;

    private MajorityCommit() {}

    public static void commit(Endpoint group, ClientSession session) {
        Optional<BsonObjectId> election =
                group.server().client().getClusterDescription().getServerDescriptions().stream()
                        .filter(ServerDescription::isPrimary)
                        .findAny()
                        .map(ServerDescription::getElectionId)
                        .map(BsonObjectId::new);
        if (election.isEmpty()) {
            repeatUntilAnswered(group, session);
            return;
        }
        try {
            session.commitTransaction();
        } catch (MongoWriteConcernException e) {
            if (e.getCode() != WRITE_CONCERN_TIMEOUT) {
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

    /** A router shows no election, but it answers a repeated commit with the outcome of the first. */
    private static void repeatUntilAnswered(Endpoint router, ClientSession session) {
        Stopwatch waited = Stopwatch.createStarted();
        while (true) {
            try {
                session.commitTransaction();
                return;
            } catch (MongoWriteConcernException e) {
                if (e.getCode() != WRITE_CONCERN_TIMEOUT || !router.isWorthWaitingFor(waited.elapsed())) {
                    throw e;
                }
            } catch (MongoSocketReadTimeoutException e) {
                // This throws if it is the router that is frozen.
                router.run(Server.ADMIN, Server.command("hello"));
                if (!router.isWorthWaitingFor(waited.elapsed())) {
                    throw e;
                }
            }
        }
    }
}
