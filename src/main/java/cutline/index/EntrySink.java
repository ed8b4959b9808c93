package cutline.index;

/** Takes the entries that {@link IndexEntries} makes. */
@FunctionalInterface
public interface EntrySink {
    /**
     * @param index its place in the list of specs
     * @param entry valid only during this call
     */
    void add(int index, IndexEntry entry);
}
