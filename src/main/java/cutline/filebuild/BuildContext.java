package cutline.filebuild;

import cutline.base.Budget;
import cutline.index.KnownWords;
import cutline.wiredtiger.TableDisk;

/**
 * What all the parts of one build share.
 *
 * @param build as in {@link StretchResult}
 */
record BuildContext(
        String build,
        BuildFolder folder,
        TableDisk disk,
        FileBuild.Means means,
        BuildMeter meter,
        KnownWords words,
        Crashes crashes) {
    /** The store's requests get a third of the memory, and the sorts another. The rest is for pages and for garbage. */
    private static final int SHARES = 3;

    static final long THREAD_BYTES = 64 << 20;
    /** A document of 16 MB is held by the fold, in its page, compressed, and again when it is read back. */
    private static final long THREAD_BYTES_WITH_LARGE_DOCUMENTS = 256 << 20;

    private static final int SHARES_FOR_WORDS = 16;
    private static final int THREADS_A_STRETCH = 6;

    BuildContext(
            String build,
            BuildFolder folder,
            TableDisk disk,
            FileBuild.Means means,
            BuildMeter meter,
            Crashes crashes) {
        this(
                build,
                folder,
                disk,
                means,
                meter,
                new KnownWords(means.budget().memoryBytes() / SHARES_FOR_WORDS),
                crashes);
    }

    int threads(boolean largeDocuments) {
        return means.budget().threads(largeDocuments ? THREAD_BYTES_WITH_LARGE_DOCUMENTS : THREAD_BYTES);
    }

    Budget forReading(int threads) {
        return new Budget(means.budget().memoryBytes() / SHARES, threads);
    }

    /** Each thread has a buffer for each sort, and room for the run that it is making. The few open stretches have as much. */
    long sortBytesEach(int threads, long sorts) {
        return means.budget().memoryBytes() / SHARES / (threads + 1 + threads / THREADS_A_STRETCH) / (sorts + 1);
    }

    /** Nothing is read from the store by then, so a merge has half the memory, which spares it a second pass. */
    long mergeBytesEach(int threads) {
        return means.budget().memoryBytes() / 2 / threads;
    }

    /** Threads call it every few milliseconds of work. */
    void step() {
        folder.requireFree(means.reservedDiskBytes());
        meter.step();
    }
}
