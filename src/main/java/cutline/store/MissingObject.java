package cutline.store;

import cutline.base.Failure;

/** An object that something names is gone. Compaction may have replaced it since the reader last looked. */
public final class MissingObject extends Failure {
    private final String key;

    public MissingObject(String key) {
        super("stored object " + key + " is missing");
        this.key = key;
    }

    public String key() {
        return key;
    }
}
