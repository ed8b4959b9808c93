package cutline.mongo;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;

/** A replica set's name and some of its members, which MongoDB writes as {@code name/host:port,host:port}. */
public record Seeds(String name, List<String> members) {
    public static Seeds parse(String text) {
        int slash = text.indexOf('/');
        return new Seeds(text.substring(0, slash), Splitter.on(',').splitToList(text.substring(slash + 1)));
    }

    /** From a member's reply to {@code hello}, which leaves out hidden members. */
    public static Seeds in(BsonDocument hello) {
        return new Seeds(
                hello.getString("setName").getValue(),
                Stream.of("hosts", "passives")
                        .flatMap(field -> hello.getArray(field, new BsonArray()).stream())
                        .map(host -> host.asString().getValue())
                        .toList());
    }

    @Override
    public String toString() {
        return name + "/" + String.join(",", members);
    }
}
