package cutline.mongo;

import cutline.base.ClusterTime;
import java.time.Duration;
import org.bson.BsonDocument;

/**
 * The newest write that a majority read on the member {@code host} can see. After a restart there is none until the
 * group commits a write, and the time is {@link ClusterTime#MIN}.
 */
public record MajorityPoint(String host, ClusterTime time) {
    public static MajorityPoint of(Server member, Duration limit) {
        return in(member.run(Server.ADMIN, Server.command("hello"), limit));
    }

    static MajorityPoint in(BsonDocument hello) {
        BsonDocument lastWrite = hello.getDocument("lastWrite");
        return new MajorityPoint(
                hello.getString("me").getValue(),
                lastWrite.containsKey("majorityOpTime")
                        ? ClusterTime.of(lastWrite.getDocument("majorityOpTime").getTimestamp("ts"))
                        : ClusterTime.MIN);
    }
}
