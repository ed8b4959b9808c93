package cutline.cli.input;

import com.google.common.base.Splitter;

/** Reads MongoDB's key file, which is YAML: one key, or a list of them. */
public final class ClusterKeys {
    private ClusterKeys() {}

    /** A member accepts each key of its file. Keys are base 64, so they share no character with YAML's punctuation. */
    public static String first(String file) {
        String keys = file.replaceAll("#.*|[|>][-+]?|[\\s'\"\\[\\]]", "");
        return Splitter.onPattern("[-,]")
                .omitEmptyStrings()
                .splitToStream(keys)
                .findFirst()
                .orElseThrow(() -> new WrongUsage("--key-file names a file that holds no key"));
    }
}
