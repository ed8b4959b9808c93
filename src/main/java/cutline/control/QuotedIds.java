package cutline.control;

import java.util.regex.Pattern;

/** The ids in a refusal. One may name a person, who may ask to be erased, so only the operation's result keeps them. */
public final class QuotedIds {
    private static final Pattern AS_OPTION = Pattern.compile("--id '[^']*'");
    private static final Pattern OF_TWINS =
            Pattern.compile("\\{\"_id\": .*}(?= on each of two shards)", Pattern.DOTALL);

    private QuotedIds() {}

    /** As a shell takes it. An apostrophe can only be in one of the JSON's strings. */
    public static String option(String json) {
        return "--id '" + json.replace("'", "\\u0027") + "'";
    }

    public static String removeFrom(String reason) {
        return OF_TWINS.matcher(AS_OPTION.matcher(reason).replaceAll("--id ..."))
                .replaceAll("one _id");
    }
}
