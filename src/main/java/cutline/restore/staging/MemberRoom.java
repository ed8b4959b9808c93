package cutline.restore.staging;

import com.mongodb.MongoException;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.restore.fence.Hosts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks each member of a group what room it has: all of them take what a load gives the primary. */
record MemberRoom(Hosts hosts, Endpoint primary) {
    private static final Logger LOG = LoggerFactory.getLogger(MemberRoom.class);
    private static final Duration ANSWER_LIMIT = Duration.ofSeconds(2);

    /** One member's replies, in the order of the commands. */
    record Replies(String member, List<BsonDocument> each) {}

    /** A peer that is down, or holds no data, is passed over. */
    List<Replies> ask(String... commands) {
        List<Replies> replies = new ArrayList<>();
        replies.add(new Replies(
                "the primary",
                Stream.of(commands)
                        .map(command -> primary.run(Server.ADMIN, Server.command(command)))
                        .toList()));
        Parallel.map(Hosts.SIDE_BY_SIDE, hosts.peersOf(primary), peer -> askPeer(peer, commands))
                .forEach(answer -> answer.ifPresent(replies::add));
        return replies;
    }

    private static Optional<Replies> askPeer(Endpoint peer, String... commands) {
        try {
            BsonDocument hello = send(peer, "hello");
            return Fields.flag(hello, "secondary", false)
                    ? Optional.of(new Replies(
                            Fields.text(hello, "me"),
                            Stream.of(commands)
                                    .map(command -> send(peer, command))
                                    .toList()))
                    : Optional.empty();
        } catch (MongoException e) {
            LOG.debug("passing over a member that does not answer", e);
            return Optional.empty();
        }
    }

    private static BsonDocument send(Endpoint peer, String command) {
        return peer.server().run(Server.ADMIN, Server.command(command), ANSWER_LIMIT);
    }
}
