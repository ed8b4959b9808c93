package cutline.bson;

import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bson.json.JsonParseException;

/** Respells the values that mongosh prints and takes for the driver's JSON reader, which knows only the older shell. */
public final class ShellJson {
    private static final String STRING = "\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+'";
    private static final String REGEX = "/(?:[^/\\\\]++|\\\\.)++/";

    /** Strings and regular expressions are matched so that what is in them is passed over. */
    private static final Pattern TOKEN = Pattern.compile("(?s)" + STRING + "|" + REGEX
            + "|\\b(?<new>new\\s+)?(?<name>[A-Z][\\w.]*+)\\s*\\((?<arguments>(?:" + STRING + "|[^()'\"])*+)\\)");

    private static final Pattern ARGUMENT = Pattern.compile("(?s)" + STRING + "|[^\\s,{}:]+:?");

    private ShellJson() {}

    /** Throws {@link JsonParseException} for a call that the reader would take to mean something else. */
    public static String forDriver(String typed) {
        Function<MatchResult, String> respelled = token -> token.group("name") == null ? token.group() : call(token);
        return TOKEN.matcher(typed).replaceAll(respelled.andThen(Matcher::quoteReplacement));
    }

    private static String call(MatchResult call) {
        String name = Objects.requireNonNull(call.group("name"));
        List<String> given = ARGUMENT.matcher(call.group("arguments"))
                .results()
                .map(MatchResult::group)
                .toList();
        String first = given.isEmpty() ? "" : given.getFirst();
        String bare = first.replaceAll("^['\"]|['\"]$", "");
        if (name.equals("Date") && call.group("new") == null) {
            throw new JsonParseException("Date(...) is the present time as a string; a date is new Date(...)");
        }
        if (name.equals("Date") && given.size() > 1) {
            throw new JsonParseException(
                    "new Date(year, month, ...) is in the shell's time zone; write new Date('2027-01-05T00:00:00Z')");
        }
        return switch (name + "/" + given.size()) {
            case "Long/1", "Long.fromString/1" -> "NumberLong(" + first + ")";
            case "Int32/1" -> "NumberInt(" + first + ")";
            case "Double/1" -> "{$numberDouble: '" + bare + "'}";
            case "Decimal128/1", "Decimal128.fromString/1" -> "NumberDecimal(" + first + ")";
            case "ObjectId.createFromHexString/1" -> "ObjectId(" + first + ")";
            case "Binary.createFromBase64/1" -> "BinData(0, " + first + ")";
            case "Binary.createFromBase64/2" -> "BinData(" + given.getLast() + ", " + first + ")";
            case "Binary.createFromHexString/1" -> hexData("0", bare);
            case "Binary.createFromHexString/2" -> hexData(given.getLast(), bare);
            case "MD5/1" -> hexData("5", bare);
            case "BSONRegExp/1", "BSONRegExp/2" -> "RegExp(" + String.join(", ", given) + ")";
            case "Date/1" -> bare.matches("\\d{4}-\\d\\d-\\d\\d.*") ? "ISODate(" + first + ")" : call.group();
            case "Timestamp/4" ->
                first.equals("t:") && given.get(2).equals("i:")
                        ? "Timestamp(" + given.get(1) + ", " + given.get(3) + ")"
                        : call.group();
            default -> call.group();
        };
    }

    /** The reader pads an odd number of digits, which the shell does not. */
    private static String hexData(String subtype, String digits) {
        return "HexData(" + subtype + ", '"
                + HexFormat.of().formatHex(HexFormat.of().parseHex(digits)) + "')";
    }
}
