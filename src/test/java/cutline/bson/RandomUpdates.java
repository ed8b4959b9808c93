package cutline.bson;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Seeded updates of every form: operators, pipelines and replacements. The server refuses some, which is fine. */
public record RandomUpdates(RandomValues values) {
    /** Makes a diff smaller than the document, so that the server logs the diff. */
    private static final BsonString BALLAST = new BsonString("ballast ".repeat(60));

    public BsonDocument document(BsonValue id) {
        BsonDocument document = new BsonDocument("_id", id)
                .append("a", values.document(3).append("pad", BALLAST))
                .append("b", new BsonArray(List.of(values.document(2).append("pad", BALLAST), values.value())))
                .append("ballast", BALLAST);
        return shuffled(
                document.append("c", values.value()).append("", values.value()).append("d.e", values.value()));
    }

    /** Applications do not keep {@code _id} first. */
    private BsonDocument shuffled(BsonDocument document) {
        List<String> names = new ArrayList<>(document.keySet());
        Collections.shuffle(names, values.random());
        BsonDocument result = new BsonDocument();
        names.forEach(name -> result.append(name, document.get(name)));
        return result;
    }

    /** The {@code u} of an update statement. */
    public BsonValue update(BsonValue id) {
        return switch (values.random().nextInt(13)) {
            case 0 -> document(id);
            case 1, 2, 3, 4, 5 ->
                new BsonArray(Stream.generate(this::stage).limit(2).toList());
            default -> {
                BsonDocument operators = operator();
                operators.putAll(operator());
                yield operators;
            }
        };
    }

    private BsonDocument operator() {
        String operator = values.oneOf(List.of(
                "$set",
                "$set",
                "$set",
                "$unset",
                "$inc",
                "$mul",
                "$min",
                "$max",
                "$rename",
                "$push",
                "$addToSet",
                "$pop",
                "$pull",
                "$pullAll",
                "$setOnInsert",
                "$currentDate",
                "$bit"));
        BsonDocument fields = new BsonDocument();
        for (int i = values.random().nextInt(1, 3); i > 0; i--) {
            fields.put(path("a", "b", "c", "ab", "0", "1", "4", "$[]"), argument(operator));
        }
        return new BsonDocument(operator, fields);
    }

    private BsonValue argument(String operator) {
        return switch (operator) {
            case "$inc", "$mul", "$pop" -> new BsonInt32(values.oneOf(List.of(1, -1)));
            case "$rename" -> new BsonString(path("a", "b", "c", "ab", "é"));
            case "$currentDate" -> BsonDocument.parse("{$type: 'timestamp'}");
            case "$bit" -> BsonDocument.parse("{xor: 5}");
            case "$pullAll" -> new BsonArray(List.of(values.value(), values.value()));
            case "$push" ->
                new BsonDocument("$each", new BsonArray(List.of(values.value(), values.value())))
                        .append(
                                values.oneOf(List.of("$position", "$slice", "$sort")),
                                new BsonInt32(values.oneOf(List.of(-3, -1, 1, 9))));
            default -> values.value();
        };
    }

    private BsonDocument stage() {
        String path = path("a", "b", "c", "ab");
        return switch (values.random().nextInt(12)) {
            case 0 -> new BsonDocument("$unset", new BsonString(path));
            case 1 -> BsonDocument.parse("{$set: {b: {$cond: [{$isArray: '$b'}, {$slice: ['$b', 1]}, []]}}}");
            case 2 ->
                BsonDocument.parse("{$replaceWith: {$mergeObjects: [{_id: '$_id', ballast: 1, c: 1}, '$$ROOT']}}");
            case 3 ->
                BsonDocument.parse(
                        "{$replaceWith: {$setField: {input: '$$ROOT', value: {$rand: {}}, field: {$literal: '%s'}}}}"
                                .formatted(values.oneOf(List.of("", "d.e", "$odd", "s", "u"))));
            case 4 -> BsonDocument.parse(values.oneOf(List.of("{$unset: '_id'}", "{$project: {_id: 0}}")));
            case 5 -> BsonDocument.parse("{$replaceRoot: {newRoot: {$mergeObjects: [{fee: 0}, '$$ROOT']}}}");
            case 6, 7 -> new BsonDocument(values.oneOf(List.of("$replaceWith", "$project")), someFields());
            default -> new BsonDocument("$set", new BsonDocument(path, new BsonDocument("$literal", values.value())));
        };
    }

    /** In any order, and perhaps without {@code _id}. Shard keys and unique keys stay. */
    private BsonDocument someFields() {
        BsonDocument fields = BsonDocument.parse("{k: '$k', u: '$u', ballast: '$ballast'}");
        Stream.of("_id", "a", "b", "c")
                .filter(_ -> values.random().nextBoolean())
                .forEach(name -> fields.append(name, new BsonString("$" + name)));
        return shuffled(fields);
    }

    private String path(String... names) {
        return Stream.generate(() -> values.oneOf(List.of(names)))
                .limit(values.random().nextInt(1, 4))
                .collect(Collectors.joining("."));
    }
}
