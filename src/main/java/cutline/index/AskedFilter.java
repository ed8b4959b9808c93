package cutline.index;

import cutline.bson.BsonOutput;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.bson.BsonValue;

/** A partial index's filter that compares text under a collation. A server judges each distinct set of the fields that it reads. */
final class AskedFilter {
    /** Put first in each document that is sent. */
    private static final String NUMBER = "cutline number";

    private final BsonDocument filter;
    private final BsonDocument collation;
    private final ReadFields read;
    private final KeyServer server;

    AskedFilter(BsonDocument definition, KeyServer server) {
        this.server = server;
        filter = definition.getDocument(IndexSpec.FILTER);
        collation = definition.getDocument(IndexSpec.COLLATION);
        read = new ReadFields(ReadFields.pathsIn(filter));
    }

    /** Any other filter matches the same documents under every collation. */
    static boolean comparesText(BsonValue filter) {
        return switch (filter.getBsonType()) {
            case STRING, SYMBOL -> true;
            case ARRAY -> filter.asArray().stream().anyMatch(AskedFilter::comparesText);
            case DOCUMENT ->
                filter.asDocument().entrySet().stream()
                        .anyMatch(field -> !field.getKey().equals("$type") && comparesText(field.getValue()));
            default -> false;
        };
    }

    /** The answer holds for these documents alone. */
    Predicate<RawDocument> askAbout(List<RawDocument> documents) {
        List<ByteBuffer> distinct =
                documents.stream().map(this::fieldsOf).distinct().toList();
        BsonDocument command = KeyQuestion.command(
                IntStream.range(0, distinct.size())
                        .mapToObj(number -> numbered(distinct.get(number), number))
                        .toList(),
                List.of(Fields.of("$match", filter), Fields.of("$project", Fields.of("_id", 0, NUMBER, 1))));
        Set<ByteBuffer> matching =
                server
                        .aggregate(command.append(IndexSpec.COLLATION, collation))
                        .orElseThrow(KeyQuestion::unanswered)
                        .stream()
                        .map(answer -> distinct.get(
                                (int) RawDocument.of(answer).first().longValue()))
                        .collect(Collectors.toSet());
        return document -> matching.contains(fieldsOf(document));
    }

    private ByteBuffer fieldsOf(RawDocument document) {
        return ByteBuffer.wrap(read.of(document));
    }

    private static byte[] numbered(ByteBuffer fields, int number) {
        BsonOutput out = new BsonOutput(Long.SIZE);
        int start = out.startDocument();
        RawValues.startField(out, BsonType.INT32, NUMBER);
        out.putLittleEndian(number, Integer.BYTES);
        out.put(fields.array(), fields.arrayOffset() + Integer.BYTES, fields.limit() - 1);
        out.endDocument(start);
        return out.toBytes();
    }
}
