package cutline.index;

/** The distinct keys that one document has in a text or geo index. */
interface DocumentKeys {
    /** Returns how many it has emitted. */
    int emit(EntryWriter entries, int index);
}
