package cutline.undo.write;

import java.util.List;
import org.bson.BsonDocument;

/**
 * A document that an undo left as it was, in whole or in part.
 *
 * @param id {@code {_id: value}}
 * @param fields the dotted paths that were left; none means the whole document
 */
public record Conflict(BsonDocument id, List<String> fields, String reason) {}
