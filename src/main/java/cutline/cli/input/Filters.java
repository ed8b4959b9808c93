package cutline.cli.input;

import com.google.common.collect.Iterables;
import cutline.bson.RawDocument;
import cutline.bson.ShellJson;
import org.bson.BSONException;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.bson.json.JsonParseException;

/** Reads a MongoDB filter, in Extended JSON or as the shell takes it. */
public final class Filters {
    private Filters() {}

    /** {@code option} is what an error calls it. */
    public static BsonDocument parse(String option, String typed) {
        try {
            // The closing field shows that the text was one whole value.
            RawBsonDocument parsed =
                    RawBsonDocument.parse("{filter: " + ShellJson.forDriver(typed.strip()) + ", end: true}");
            if (Iterables.size(RawDocument.of(parsed)) != 2 || !parsed.containsKey("end")) {
                throw new JsonParseException("there is more after the filter");
            }
            if (!parsed.isDocument("filter")) {
                throw new JsonParseException("it is not in braces");
            }
            // Raw, as {a: {$gt: 1}, a: {$lt: 5}} would otherwise lose its first half.
            return new RawBsonDocument(RawDocument.of(parsed).first().document().copy());
        } catch (JsonParseException | BSONException | IllegalArgumentException e) {
            throw new WrongUsage(option + " " + typed + " is not a filter in Extended JSON (" + e.getMessage()
                    + "); write it in single quotes, like '{\"price\": {\"$lt\": 1}}'");
        }
    }
}
