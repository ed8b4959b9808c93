package cutline.image;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.run.RunWriter;
import cutline.run.Version;

/** Builds a run of documents, and beside it one of their keys, which is all that a successor has to read back. */
final class KeyedRunWriter {
    private static final byte[] NO_BODY = {};

    private final RunWriter documents = new RunWriter();
    private final RunWriter keys = new RunWriter();

    void add(Version head, RawDocument body) {
        documents.add(head, body);
        keys.add(new Version(head.key(), ClusterTime.MIN, 0, Version.Kind.IMAGE, NO_BODY));
    }

    long size() {
        return documents.size();
    }

    void commit(CopyContext copying) {
        copying.commitWithKeys(documents.finish(), keys.finish());
    }
}
