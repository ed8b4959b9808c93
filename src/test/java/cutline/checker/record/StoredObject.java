package cutline.checker.record;

import java.time.Instant;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** The first object that a key ever held. {@code link} is its content if it is a link of a chain. */
public record StoredObject(
        String key,
        long bytes,
        @Nullable BsonDocument link,
        @Nullable Instant deleteAsked) {
    @Override
    public String toString() {
        String content = link == null
                ? bytes + " bytes"
                : "token " + link.get("token") + ", holder " + link.get("holder") + ", seal " + link.get("seal");
        return key + " (" + content + (deleteAsked == null ? ")" : "), deleted at " + deleteAsked);
    }
}
