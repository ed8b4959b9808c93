package cutline.wiredtiger;

/** Where a {@link PartWriter} leaves one table's batches. Any number of threads may share it. */
public interface BatchSink {
    /** What messages call the table. */
    String name();

    TableFormat format();

    /** It lends the batches their buffers. */
    TableDisk disk();

    /** The caller must not use the batch again. */
    void add(Batch batch);
}
