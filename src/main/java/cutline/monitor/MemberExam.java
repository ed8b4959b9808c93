package cutline.monitor;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.MongoSecurityException;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Login;
import cutline.mongo.OplogSize;
import cutline.mongo.Release;
import cutline.mongo.Server;
import cutline.mongo.ServerErrors;
import cutline.mongo.SnapshotHistory;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** What the doctor learns from one {@code mongod}. */
sealed interface MemberExam {
    String host();

    record Unreachable(String host) implements MemberExam {}

    record Denied(String host, String lacks) implements MemberExam {}

    /** {@code dataBytes} is on disk, with indexes and without the oplog. */
    record Seen(
            String host,
            String group,
            Release version,
            OplogSize oplog,
            long dataBytes,
            long freeBytes,
            Duration snapshotWindow)
            implements MemberExam {}

    static MemberExam of(String group, String host, Server member) {
        try {
            Release version = Release.of(member);
            List<String> lacking = lackingActions(member);
            if (!lacking.isEmpty()) {
                return new Denied(host, "lacks " + String.join(" ", lacking));
            }
            BsonDocument disk = member.run(Server.ADMIN, Server.command("dbStats"));
            long free = Server.freeDiskBytes(disk);
            return new Seen(
                    host,
                    group,
                    version,
                    OplogSize.of(member),
                    dataBytes(member),
                    free,
                    SnapshotHistory.window(member));
        } catch (MongoSecurityException e) {
            return ServerErrors.isRefusedLogin(e) ? new Denied(host, "cannot log in") : new Unreachable(host);
        } catch (MongoCommandException e) {
            return e.getCode() == ErrorCodes.UNAUTHORIZED ? new Denied(host, "not authorized") : new Unreachable(host);
        } catch (MongoException e) {
            return new Unreachable(host);
        }
    }

    private static List<String> lackingActions(Server member) {
        Login login = Login.on(member);
        List<String> needed =
                List.of("find", "listCollections", "appendOplogNote", "replSetGetStatus", "replSetGetConfig");
        return needed.stream().filter(action -> !login.may(action)).toList();
    }

    private static long dataBytes(Server member) {
        return member.run(Server.ADMIN, Server.command("listDatabases")).getArray("databases").stream()
                .map(BsonValue::asDocument)
                .filter(database -> !database.getString("name").getValue().equals("local"))
                .mapToLong(database -> database.getNumber("sizeOnDisk").longValue())
                .sum();
    }
}
