package cutline.past;

/**
 * Sums up a collection's documents, whatever their order.
 *
 * @param hash the sum of {@link cutline.wiredtiger.EntrySum#ofValue} for each
 */
public record DocumentSum(long documents, long bytes, long hash) {}
