package cutline.lab.judge;

import java.util.Iterator;
import java.util.TreeMap;
import org.bson.RawBsonDocument;

/** Lets a test sum up documents that it read from a store as the judge sums up those of a server. */
public final class Stored {
    private Stored() {}

    public static String summary(Iterator<byte[]> documents, boolean ordered) {
        Digester digester = new Digester();
        documents.forEachRemaining(document -> digester.add(new RawBsonDocument(document)));
        return summary(digester.finish(new SnapshotCatalog.Entry("", "", false, ordered, false, new TreeMap<>())));
    }

    /** A clustered collection's order is the server's work, and no part of what is stored. */
    public static String summary(Contents contents) {
        boolean clustered = contents.facts().getOrDefault("options", "").contains("clusteredIndex");
        return "%d documents, %d bytes, %s %s"
                .formatted(contents.count(), contents.bytes(), contents.digest(), clustered ? "" : contents.order());
    }
}
