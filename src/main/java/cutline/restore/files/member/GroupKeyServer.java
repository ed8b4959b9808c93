package cutline.restore.files.member;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.index.KeyServer;
import cutline.mongo.OtherMembers;
import cutline.mongo.RawCursor;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.mongo.ServerErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.bson.BsonDocument;

/**
 * Asks the member's own server for keys, and its group's primary while that gives none: a late member builds even if it is
 * down. Only the primary's refusal counts, so that all members give up the same indexes. But a group may have no primary
 * until this very build ends, so any other member can stand in for it.
 */
public final class GroupKeyServer implements KeyServer {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** It takes seconds to find that a server is down. */
    private static final Duration PASS_OVER_FOR = Duration.ofSeconds(30);

    /** A refusal is left to the primary for as long as an election takes. */
    private static final Duration AN_ELECTION = Duration.ofSeconds(15);

    private final Function<BsonDocument, List<byte[]>> own;
    private final Function<BsonDocument, List<byte[]>> primary;
    private final Function<BsonDocument, List<byte[]>> anyPeer;
    private final Clock clock;
    private volatile Duration askOwnFrom = Duration.ZERO;
    private volatile Duration askPrimaryFrom = Duration.ZERO;

    GroupKeyServer(
            Function<BsonDocument, List<byte[]>> own,
            Function<BsonDocument, List<byte[]>> primary,
            Function<BsonDocument, List<byte[]>> anyPeer,
            Clock clock) {
        this.own = own;
        this.primary = primary;
        this.anyPeer = anyPeer;
        this.clock = clock;
    }

    public static KeyServer of(Server own, Supplier<Server> primary, OtherMembers peers, Clock clock) {
        return new GroupKeyServer(
                command -> all(own, command),
                command -> all(primary.get(), command),
                command -> peers.askAny(peer -> all(peer, command)),
                clock);
    }

    @Override
    public Optional<List<byte[]>> aggregate(BsonDocument command) {
        Duration began = clock.uptime();
        // No error is logged, as a server's message may quote the document.
        while (true) {
            if (clock.uptime().compareTo(askOwnFrom) >= 0) {
                try {
                    return Optional.of(own.apply(command));
                } catch (MongoException e) {
                    askOwnFrom = isRefusal(e, command)
                            ? Duration.ZERO
                            : clock.uptime().plus(PASS_OVER_FOR);
                }
            }
            if (clock.uptime().compareTo(askPrimaryFrom) >= 0) {
                try {
                    return Optional.of(primary.apply(command));
                } catch (MongoException e) {
                    if (isRefusal(e, command)) {
                        return Optional.empty();
                    }
                    askPrimaryFrom = clock.uptime().plus(PASS_OVER_FOR);
                }
            }
            try {
                return Optional.of(anyPeer.apply(command));
            } catch (MongoException e) {
                if (isRefusal(e, command) && clock.since(began).compareTo(AN_ELECTION) > 0) {
                    return Optional.empty();
                }
                askOwnFrom = Duration.ZERO;
                askPrimaryFrom = Duration.ZERO;
                clock.sleep(PAUSE);
            }
        }
    }

    private static boolean isRefusal(MongoException error, BsonDocument command) {
        return error instanceof MongoCommandException answered
                && ServerErrors.judge(answered, Server.ADMIN, command) instanceof Rejected;
    }

    private static List<byte[]> all(Server server, BsonDocument command) {
        List<byte[]> answers = new ArrayList<>();
        try (RawCursor cursor = server.open(Server.ADMIN, command)) {
            cursor.forEach(answers::add);
        }
        return answers;
    }
}
