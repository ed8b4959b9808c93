package cutline.filebuild.peers;

/** The arguments of one {@link cutline.store.ObjectStore#getRange}. */
public record StoredRange(String object, long offset, int length) {}
