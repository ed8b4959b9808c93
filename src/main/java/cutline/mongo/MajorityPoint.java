package cutline.mongo;

import cutline.base.ClusterTime;
import java.time.Duration;
import org.bson.BsonDocument;

/** The newest write that a majority read on the member {@code host} can see. */
public record MajorityPoint(String host, ClusterTime time) {
    public static MajorityPoint of(Server member, Duration limit) {
        BsonDocument hello = member.run(Server.ADMIN, Server.command("hello"), limit);
        return new MajorityPoint(
                hello.getString("me").getValue(),
                ClusterTime.of(hello.getDocument("lastWrite")
                        .getDocument("majorityOpTime")
                        .getTimestamp("ts")));
    }
}
