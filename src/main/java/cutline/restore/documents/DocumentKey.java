package cutline.restore.documents;

import com.google.common.base.Splitter;
import cutline.base.DocumentValues;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.Definitions;
import cutline.inspect.TypedId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/**
 * An {@code _id}, and perhaps the values of other fields by their dotted names. Shards do not compare ids, so it can take
 * the shard key to tell two documents apart. No collation applies.
 */
public record DocumentKey(BsonDocument fields) {
    static final String ID = "_id";

    public static DocumentKey of(BsonDocument document, Collection<String> paths) {
        BsonDocument fields = new BsonDocument(ID, valueAt(document, ID));
        paths.forEach(path -> fields.put(path, valueAt(document, path)));
        return new DocumentKey(fields);
    }

    public BsonValue id() {
        return valueAt(fields, ID);
    }

    /** Whether it says no more than the {@code _id}. */
    public boolean isPlain() {
        return fields.size() == 1;
    }

    public boolean matches(BsonDocument document) {
        return fields.entrySet().stream()
                .allMatch(field -> Definitions.sameValue(field.getValue(), valueAt(document, field.getKey())));
    }

    /** Whether the document that has {@code other} as its key matches this one. */
    boolean includes(DocumentKey other) {
        return fields.entrySet().stream()
                .allMatch(field ->
                        Definitions.sameValue(field.getValue(), other.fields.get(field.getKey(), BsonNull.VALUE)));
    }

    /**
     * Only a filter under the collection's collation can use its index. A hash then sets aside what is merely alike.
     *
     * @param shardKey the paths of the key that is in force. Any other may lead through an array, which a query would enter
     */
    public BsonDocument filter(Set<String> shardKey) {
        BsonDocument filter = new BsonDocument();
        List<BsonDocument> exact = new ArrayList<>();
        fields.forEach((path, value) -> {
            if (path.equals(ID) || shardKey.contains(path)) {
                filter.put(path, Fields.of("$eq", value));
            }
            exact.add(Fields.of("$eq", List.of(hash(expressionAt(path)), hash(Fields.of("$literal", value)))));
        });
        return filter.append("$expr", Fields.of("$and", exact));
    }

    private static BsonDocument hash(Object expression) {
        return Fields.of("$toHashedIndexKey", expression);
    }

    /** What {@link #valueAt} gives. */
    private static BsonDocument expressionAt(String path) {
        List<BsonDocument> throughDocuments = new ArrayList<>();
        for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
            throughDocuments.add(Fields.of("$eq", List.of(Fields.of("$type", "$" + path.substring(0, dot)), "object")));
        }
        return Fields.of("$cond", List.of(Fields.of("$and", throughDocuments), "$" + path, BsonNull.VALUE));
    }

    /** Whether {@code document} has an array at any step of {@code path}, as no shard key may. */
    static boolean hasArrayOn(BsonDocument document, String path) {
        int lastDot = path.lastIndexOf('.');
        return valueAt(document, path).isArray() || (lastDot >= 0 && hasArrayOn(document, path.substring(0, lastDot)));
    }

    /** As in a shard key, a missing field counts as null. */
    private static BsonValue valueAt(BsonDocument document, String path) {
        BsonValue value =
                document instanceof RawBsonDocument raw ? RawDocument.of(raw).decodeFor(List.of(path)) : document;
        for (String name : Splitter.on('.').split(path)) {
            value = value.isDocument() ? value.asDocument().get(name, BsonNull.VALUE) : BsonNull.VALUE;
        }
        return value;
    }

    /** The only form for a message, as {@link DocumentValues} finds it there. */
    String option() {
        return DocumentValues.idOption(toString());
    }

    /** As it is typed after {@code --id}. */
    @Override
    public String toString() {
        return TypedId.show(isPlain() ? id() : fields);
    }
}
