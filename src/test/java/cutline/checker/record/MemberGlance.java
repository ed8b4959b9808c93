package cutline.checker.record;

import java.time.Instant;
import org.bson.BsonTimestamp;

/** What one member answered to a direct read, whatever state it was in, and what a peer holds at the same cluster time. */
public record MemberGlance(
        String namespace,
        BsonTimestamp time,
        Instant asked,
        String member,
        String answer,
        String peer,
        String peersAnswer) {}
