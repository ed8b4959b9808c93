package cutline.cli.input;

import com.google.common.base.Ascii;
import com.mongodb.ConnectionString;
import com.mongodb.MongoClientException;
import cutline.mongo.Tls;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads MongoDB addresses. A bare {@code HOST:PORT} is taken as {@code mongodb://HOST:PORT}. */
public final class MongoUris {
    private static final Pattern SCHEME = Pattern.compile("([A-Za-z+]+)://");

    private MongoUris() {}

    public static ConnectionString parse(String option, String text) {
        String uri = text.strip();
        Matcher scheme = SCHEME.matcher(uri);
        uri = scheme.lookingAt() ? Ascii.toLowerCase(scheme.group()) + uri.substring(scheme.end()) : "mongodb://" + uri;
        ConnectionString parsed = read(option, uri);
        if (parsed.getHosts().stream().anyMatch(host -> host.endsWith(".sock"))) {
            throw new WrongUsage(option + " names a unix socket, which Cutline cannot use; give HOST:PORT");
        }
        Tls.unsupportedOption(parsed).ifPresent(name -> {
            throw new WrongUsage(
                    option + " has the option " + name + ", which Cutline would not honour. " + Tls.ADVICE);
        });
        return parsed;
    }

    private static ConnectionString read(String option, String uri) {
        try {
            return new ConnectionString(uri);
        } catch (IllegalArgumentException | MongoClientException wrong) {
            throw new WrongUsage(option + " is not a MongoDB address like mongodb://HOST:27017. " + cause(uri, wrong));
        }
    }

    /** The driver quotes the part it stumbled on, which after a stray '/' or '?' is a piece of the password. */
    private static String cause(String uri, RuntimeException wrong) {
        return uri.contains("@") || Ascii.toLowerCase(uri).contains("password")
                ? "Check its form; any of : / ? # [ ] @ % in the user name or password must be percent-encoded."
                : String.valueOf(wrong.getMessage());
    }
}
