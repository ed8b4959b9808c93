package cutline.mongo;

import com.google.common.base.Splitter;
import java.util.List;

/** A replica set's name and some of its members, which MongoDB writes as {@code name/host:port,host:port}. */
public record Seeds(String name, List<String> members) {
    public static Seeds parse(String text) {
        int slash = text.indexOf('/');
        return new Seeds(text.substring(0, slash), Splitter.on(',').splitToList(text.substring(slash + 1)));
    }

    @Override
    public String toString() {
        return name + "/" + String.join(",", members);
    }
}
