package cutline.mongo;

import com.mongodb.MongoCommandException;
import com.mongodb.client.MongoDatabase;
import com.mongodb.connection.ServerDescription;
import com.mongodb.connection.TopologyVersion;
import cutline.bson.RawDocument;
import cutline.oplog.Namespaces;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.types.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * A viewless time series is one collection under its own name, with no {@code system.buckets}. Commands on it deal in
 * measurements unless they say {@code rawData}. Cutline always wants the buckets, and the option changes nothing for other
 * collections, so every command says it to a server that can have such series. Others are spared it, as it takes a privilege.
 */
public final class ViewlessSeries {
    static final String PRIVILEGE = "performRawDataOperations";

    private static final String FLAG = "featureFlagCreateViewlessTimeseriesCollections";
    private static final List<BsonValue> ON = List.of(new BsonString("true"), new BsonString("1"));
    /** That of MongoDB 8.0. */
    private static final int LAST_WIRE_VERSION_WITHOUT = 25;

    private static final Set<String> COMMANDS = Set.of(
            "find",
            "aggregate",
            "count",
            "distinct",
            "insert",
            "update",
            "delete",
            "findAndModify",
            "createIndexes",
            "dropIndexes",
            "listIndexes");

    /** The flag cannot change while a process runs. */
    private record Answer(Set<ObjectId> processes, boolean possible) {}

    private final Server server;
    private volatile @Nullable Answer last;

    ViewlessSeries(Server server) {
        this.server = server;
    }

    /** Whatever its feature compatibility version, which can change the form of every series at any moment. */
    public boolean arePossible() {
        return arePossible(null);
    }

    /** Whether a time series that is created now is one. Ask the leading group. */
    public boolean areInForce() {
        return arePossible() && Release.ofFeatures(Release.featuresOf(server)).knowsRawData();
    }

    BsonDocument askingForBuckets(MongoDatabase database, BsonDocument command) {
        if (!Namespaces.isUserDatabase(database.getName())
                || !COMMANDS.contains(command.getFirstKey())
                || !arePossible(database.getTimeout(TimeUnit.MILLISECONDS))) {
            return command;
        }
        BsonDocument raw = new BsonDocument();
        raw.putAll(command instanceof RawBsonDocument ? RawDocument.of(command).decode() : command);
        return raw.append("rawData", BsonBoolean.TRUE);
    }

    private boolean arePossible(@Nullable Long limitMillis) {
        List<ServerDescription> known = server.client().getClusterDescription().getServerDescriptions().stream()
                .filter(ServerDescription::isOk)
                .toList();
        if (!known.isEmpty()
                && known.stream().allMatch(each -> each.getMaxWireVersion() <= LAST_WIRE_VERSION_WITHOUT)) {
            return false;
        }
        boolean hasPrimary = known.stream().anyMatch(ServerDescription::isPrimary);
        Set<ObjectId> addressees = known.stream()
                .filter(each -> each.isPrimary() || !hasPrimary)
                .flatMap(each -> Stream.ofNullable(each.getTopologyVersion()))
                .map(TopologyVersion::getProcessId)
                .collect(Collectors.toSet());
        Answer answer = last;
        if (answer == null || addressees.isEmpty() || !answer.processes().equals(addressees)) {
            answer = new Answer(addressees, hasFlag(limitMillis));
            last = answer;
        }
        return answer.possible();
    }

    private boolean hasFlag(@Nullable Long limitMillis) {
        BsonDocument ask = Server.command("getCmdLineOpts");
        try {
            BsonDocument options = limitMillis == null
                    ? server.run(Server.ADMIN, ask)
                    : server.run(Server.ADMIN, ask, Duration.ofMillis(limitMillis));
            return ON.contains(options.getDocument("parsed")
                    .getDocument("setParameter", new BsonDocument())
                    .get(FLAG, BsonBoolean.FALSE));
        } catch (MongoCommandException e) {
            // Such a login has none of Cutline's roles. A backup fails if it then meets such a series.
            if (e.getCode() == ErrorCodes.UNAUTHORIZED) {
                return false;
            }
            throw e;
        }
    }
}
