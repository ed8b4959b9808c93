package cutline.mongo;

import cutline.bson.Fields;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** A replica set's configuration, as one member has it. */
public record ReplicaSetConfig(BsonDocument document) {
    private static final String COMMAND = "replSetGetConfig";

    public static ReplicaSetConfig of(Server member, Duration limit) {
        return read((db, command) -> member.run(db, command, limit));
    }

    /** @param run sends a command to a database */
    public static ReplicaSetConfig read(BiFunction<String, BsonDocument, BsonDocument> run) {
        return new ReplicaSetConfig(
                run.apply(Server.ADMIN, Server.command(COMMAND)).getDocument("config"));
    }

    public String id() {
        return document.getDocument("settings")
                .getObjectId("replicaSetId")
                .getValue()
                .toHexString();
    }

    public Stream<BsonDocument> members() {
        return document.getArray("members").stream().map(BsonValue::asDocument);
    }

    public List<String> hosts(Predicate<BsonDocument> wanted) {
        return members()
                .filter(wanted)
                .map(member -> Fields.text(member, "host"))
                .toList();
    }

    public static boolean holdsData(BsonDocument member) {
        return !Fields.flag(member, "arbiterOnly", false);
    }
}
