package cutline.mongo;

import cutline.base.DocumentValues;
import cutline.bson.Fields;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * What may be repeated of a server's error. A bare value has no form to be cut by, so the text is left out if the command carried
 * or read documents.
 */
final class ErrorText {
    private static final Set<String> ABOUT_DOCUMENTS = Set.of(
            "insert",
            "update",
            "delete",
            "findAndModify",
            "bulkWrite",
            "applyOps",
            "find",
            "getMore",
            "aggregate",
            "count",
            "distinct",
            "explain",
            "createIndexes",
            "validate",
            "dbHash");

    /** A trial of a filter on no documents. */
    private static final BsonDocument NO_DOCUMENTS = Fields.of("$documents", Fields.of("$literal", List.of()));

    /** The server's phrases that hold no value. They are picked out, and the rest is dropped. */
    private static final Pattern HARMLESS = Pattern.compile(String.join(
            "|",
            "not authorized",
            "requires authentication",
            "User writes blocked",
            "Failed to optimize",
            "Index build (?:failed|aborted)",
            "Document failed validation",
            "language override unsupported",
            "Can't extract geo keys",
            "cannot index parallel arrays",
            "Ambiguous field name found in array",
            "Failing command via 'failCommand' failpoint"));

    private static final Pattern OPERATOR = Pattern.compile("\\$\\w+");

    private ErrorText() {}

    /** Asking again about what it has returned gives the same. */
    static String of(BsonDocument error, int code, BsonDocument command) {
        String text = error.getString("errmsg", new BsonString("")).getValue();
        // The key is announced, and so can be cut. An index's definition is judged before any document is read.
        if (!hasDocuments(command) || code == ErrorCodes.DUPLICATE_KEY || text.startsWith("Error in specification")) {
            return DocumentValues.removeFrom(text);
        }
        String phrases = HARMLESS.matcher(text)
                .results()
                .map(MatchResult::group)
                .distinct()
                .collect(Collectors.joining(": "));
        String name =
                error.getString("codeName", new BsonString("error " + code)).getValue();
        return (phrases.isEmpty() ? name : phrases)
                + operatorIn(text, command).map(operator -> " in " + operator).orElse("");
    }

    /** The first that the text names of those in the command's filter. Any other such word may be a value. */
    private static Optional<String> operatorIn(String text, BsonDocument command) {
        Set<String> used = command.getArray("pipeline", new BsonArray()).stream()
                .flatMap(stage -> namesIn(stage.asDocument().getDocument("$match", new BsonDocument())))
                .collect(Collectors.toSet());
        return OPERATOR.matcher(text)
                .results()
                .map(MatchResult::group)
                .filter(used::contains)
                .findFirst();
    }

    private static Stream<String> namesIn(BsonValue value) {
        return switch (value) {
            case BsonDocument document ->
                Stream.concat(
                        document.keySet().stream(), document.values().stream().flatMap(ErrorText::namesIn));
            case BsonArray array -> array.stream().flatMap(ErrorText::namesIn);
            default -> Stream.empty();
        };
    }

    private static boolean hasDocuments(BsonDocument command) {
        return ABOUT_DOCUMENTS.contains(command.getFirstKey())
                && !command.getArray("pipeline", new BsonArray()).contains(NO_DOCUMENTS);
    }
}
