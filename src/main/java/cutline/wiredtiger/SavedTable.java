package cutline.wiredtiger;

/**
 * An unfinished table whose first {@code fileBytes} are synced and checked. {@link TableFile#reopen} goes on from it.
 *
 * @param batches those that were kept, in a form that only this package reads
 */
public record SavedTable(long fileBytes, TableSum sum, byte[] batches) {}
