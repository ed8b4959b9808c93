package cutline.wiredtiger;

/**
 * A finished table file, synced and checked.
 *
 * @param checkpoint the value of {@code checkpoint} for its row in a server's metadata. Without it the file looks empty
 */
public record WrittenTable(String checkpoint, TableSum sum, long fileBytes) {}
