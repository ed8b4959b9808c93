package cutline.restore.schema;

import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.mongo.Sessions;
import java.util.OptionalLong;
import org.bson.BsonDocument;
import org.bson.BsonInt64;

/**
 * How many {@code updateZoneKeyRange} commands the config primary has met. Nothing else shows one that removed a range which
 * was not there. A restore sends none.
 */
public record ZoneCommands(String election, long count) {
    private static final String COMMAND = "_configsvrUpdateZoneKeyRange";

    public static ZoneCommands begunOn(Endpoint primary) {
        String election = primary.election();
        return new ZoneCommands(
                election,
                primary.run(Server.ADMIN, Server.command("serverStatus"))
                        .getDocument("metrics")
                        .getDocument("commands")
                        .getDocument(COMMAND, new BsonDocument())
                        .getNumber("total", new BsonInt64(0))
                        .longValue());
    }

    /** Never too many. */
    static ZoneCommands endedOn(Endpoint primary) {
        ZoneCommands begun = begunOn(primary);
        int running = Sessions.operations(primary, Fields.of("command." + COMMAND, Fields.of("$exists", true)))
                .size();
        return new ZoneCommands(begun.election, begun.count - running);
    }

    /** Empty if another primary may have met some. */
    public OptionalLong since(ZoneCommands earlier) {
        return election.equals(earlier.election) ? OptionalLong.of(count - earlier.count) : OptionalLong.empty();
    }
}
